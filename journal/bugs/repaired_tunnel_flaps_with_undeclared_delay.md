# repaired_tunnel_flaps_with_undeclared_delay
Status: open; no fix was tried yet
- **Found by:** the tester `tunnels` (a model), on `85f90f3`.
- **Trigger:** a path of 20 links has 200 ms more delay than its links declare (`delay_us` is optional; shown with `emulated_delay_us`). It is stable. Then a link is cut, and it is repaired.
- **Symptom:** the working tunnel is reported down and up again 27 to 75 times in 15 s, for as long as it was watched. It is never replaced, because each gap is shorter than the hold time.
- **Cause:** a setup computes the age limits from measured round trips, a repair from declared delays (src/core/restoration/restoration.cc:255), so the limits leave no room for the real ones.
- **Test:** `tests/known_issues/scripts/repaired_tunnel_flaps_with_undeclared_delay.py`, expected to fail.
