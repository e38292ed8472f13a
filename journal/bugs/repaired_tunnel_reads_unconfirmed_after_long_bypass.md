# repaired_tunnel_reads_unconfirmed_after_long_bypass
Status: open; no fix was tried yet
- **Found by:** the tester `tunnels` (a model), on `85f90f3`.
- **Trigger:** the second of 20 links is cut. The bypass declares, and has, 190 ms of delay; the whole path stays far below the 700 ms bound.
- **Symptom:** up (restoration), and then once or twice down (`unconfirmed`) for 15 to 100 ms, on a path that works.
- **Cause:** the suffix keeps the old path's age limits until the RouteUpdate, which leaves 200 ms after the merge (src/core/restoration/restoration.cc:106), so its evidence is too old for the bypass.
- **Test:** `tests/known_issues/scripts/repaired_tunnel_reads_unconfirmed_after_long_bypass.py`, expected to fail.
