# quick_reboot_with_wrong_clock_moves_records
Status: open
- **Found by:** the seeded comparison with the simulator, in 3 of 600 seeds, and traced by a model.
- **Symptom:** If a head-end's machine returns within 6 s on a wrong clock, which is then corrected, all earlier records read up to 6 s too early. Their durations stay right.
- **Cause:** The [record clock](../record-clock.md) assumes that a boot takes 1 s, and follows the estimated stop, which can be 5 s late. No correction may shrink the gap beyond that.
- **Tried:** A gap that starts at the last certain record made 363 of 600 seeds fail: a clock that visits the past then collapses the gap, and the stop is lost. Shrinking it only for a step that ends within those seconds made 15 fail, since an unrelated step of about the gap's length looks the same.
- **Next step:** Store the estimated stop beside the gap, so that a collapse can be undone.
- **Test:** `tests/known_issues/scripts/quick_reboot_with_wrong_clock_moves_records.py`.
