# link_failure_during_restart_has_wrong_cause
Status: fixed
- **Found by:** `pomona sim explore`, in one of the 14,000 seeds from 19810000: 19821172.
- **Symptom:** "nothing explains that r0/t9 lost its path by constraint_violation". The tunnel has no constraint, and it is rightly down.
- **Cause:** The link was lost before the new process imported its tunnels, so that loss found no tunnel. A later review took the unusable edge for a violated constraint.
- **Fix:** The import ends by handling every unusable edge as lost.
- **Test:** `Exploration.LinkThatFailsBeforeTheImportIsTheCauseOfTheOutage`.
