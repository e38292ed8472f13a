# successor_inherits_outages_of_retired_router
Status: fixed
- **Found by:** a tester, a model. No release had the bug.
- **Symptom:** A router of a new generation fetched its predecessor's outages, and counted the old tunnels as in service until its start.
- **Cause:** A copy had only its owner's name.
- **Fix:** Each generation has a copy of its own. `erase-log` erases all of them, and an unused one expires.
- **Test:** `OutageReplication.NewGenerationStartsEmptyAndKeepsTheCopiesOfTheOldOne`.
