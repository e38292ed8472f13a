# dashboard_tap_freezes_panel
Status: fixed
- **Symptom:** A tap on × left the panel open, and it kept a green "up" for a tunnel that had gone down.
- **Cause:** Updates were dropped while `a:active` matched, so that a press would not lose its click. After a tap, that selector keeps matching.
- **Fix:** `panels.js` keeps the newest update of each panel, and applies it at the click, at a cancellation, or 1 s after the press.
- **Test:** `test_taps_open_and_close_the_panel_and_stop_no_update` and `test_a_press_that_never_ends_only_delays_updates` in `tests/lab/test_dashboard_input.py`.
