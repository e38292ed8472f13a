# last_path_is_truncated
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a restart behind a cut, `last_path` had only its first link.
- **Cause:** Link IDs were resolved through the database, up to the first unknown link.
- **Fix:** A down tunnel and its saved hint keep the names. Cost: hints are larger by the optional field `SavedPath.link_names`. An older hint that the database cannot resolve gives an empty path.
- **Test:** `Outages.LastPathIsCompleteAfterARestartBehindTheCut` in `tests/scenarios/restoration/outage_test.cc`.
