# write_times_out_without_explained_cause
Status: open
- **Found by:** `pomona sim explore`, in one of the 100,000 seeds from 21300000: 21394185. It also fails at `96cb9b64`.
- **Symptom:** "P2: no fault explains the error timeout of a write of r37/t19". The 503 says that r65 has not confirmed that its link has no room.
- **Cause:** Not traced. The request's 5 s overlap kills, a pause and silent cuts at other routers, so the answer may be right and the checker wrong.
- **Test:** `tests/known_issues/scripts/write_times_out_without_explained_cause.py`.
