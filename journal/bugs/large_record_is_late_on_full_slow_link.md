# large_record_is_late_on_full_slow_link
Status: fixed
- **Found by:** `pomona sim explore`, seeds 6041577, 70224083 and 83007900. It was not run on real processes.
- **Symptom:** A router with 157 links is drained. Its only live link has 64 kbit/s, is full of evidence, and has raised `link_too_slow`. The neighbor lacks the drain after P4's 10 s.
- **Cause:** The record's fragments got about 15% of the link. Every keepalive has at least 128 ages, and records got half a window only after a whole window of other payload.
- **Fix:** While the link is too slow for its ages, a record in fragments gets two windows. In the test's network, with queues of 0 to 80 ms:

  | Least share, in windows | The record arrives after, s |
  | --- | --- |
  | A half, as before, with or without precedence over plans | 11.5 to 17.8 |
  | One | 9.5 to 11.5 |
  | **Two** | 4 to 6 |
  | Four, which is near the five that a lease survives | 3 to 3.3 |

- **Cost:** The ages of such a link wait longer meanwhile. A link that keeps up with its ages is unchanged, since its tunnels would read `unconfirmed`.
- **Limit:** A record of 128 KiB needs 16 s at that rate even alone.
- **Test:** `LinkShares.LargeRecordCrossesASlowLinkThatAgesFill`. Without the fix, its record takes 16 s.
