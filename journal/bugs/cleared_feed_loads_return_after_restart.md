# cleared_feed_loads_return_after_restart
Status: fixed
- **Found by:** A model, on real processes.
- **Symptom:** The loads of `lab feed --keep`, which a later feed had cleared, returned at the router's next restart.
- **Cause:** `--keep` writes the loads to the routers' files, and the later feed cleared them only through the API.
- **Fix:** A feed clears its loads in the files too.
- **Test:** `test_loads_that_a_feed_has_cleared_stay_cleared` fails without the fix.
