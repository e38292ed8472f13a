# bidirectional_dry_run_names_needless_victim
Status: fixed
- **Found by:** a developer, a model, with a tester's random operations on real processes.
- **Symptom:** `tunnel add --bidirectional --dry-run` named a victim of the reverse direction, which the real request spared.
- **Cause:** The model took the reverse head-end's preview, which is made before the first direction's victims release their bandwidth.
- **Fix:** After a preemption, the model first searches for a free path, as the head-end will. The printed reverse path is still the preview's.
- **Test:** `Sales.TheReverseDirectionUsesWhatTheVictimsOfTheFirstRelease`.
