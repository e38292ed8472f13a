# change_during_restoration_is_refused
Status: open
- **Found by:** `pomona sim explore`, in one of the 25,000 seeds from 19830000: 19837619. It fails at `b2f1ab3d` too; earlier commits were not tried.
- **Symptom:** "P2: a path had room throughout for the request for r1/t2 with 800 Mbit/s, refused after 683 ms".
- **Cause:** Not traced. The request changes the tail-end of r1/t2, and its first attempt meets a silent cut. The saved tunnel then fails to fit on the head-end's other link, and is restored on it 120 ms later.
  The request is refused after 70 ms more, although that link has 2,700 Mbit/s free. A report of the link's earlier shortage may outlive the release, and then be reduced by the restoration.
- **Test:** `tests/known_issues/scripts/change_during_restoration_is_refused.py`.
