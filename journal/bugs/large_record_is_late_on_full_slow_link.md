# large_record_is_late_on_full_slow_link
Status: open; there was no time to try a fix
- **Found by:** `pomona sim explore`, seed 6041577, which also fails on `310b2db`. It was not run on real processes.
- **Symptom:** A router with 157 links is drained. Its only live link has 64 kbit/s, is full of evidence, and has raised `link_too_slow`. The neighbor lacks the drain after P4's 10 s. The databases agree once the link is fast again.
- **Cause:** Not traced. Probably the records' least share of that link is too small for a topology record of that size.
- **Test:** `tests/known_issues/scripts/large_record_is_late_on_full_slow_link.py`, expected to fail. It depends on the seed's timing.
