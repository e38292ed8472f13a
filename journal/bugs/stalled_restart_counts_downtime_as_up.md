# stalled_restart_counts_downtime_as_up
Status: fixed
- **Found by:** A model, on real processes. It also covers `failure_during_restart_names_no_link`, `restart_of_link_ends_erases_outage_links`, `move_after_restart_repeats_earlier_outage` and `move_after_restart_is_recorded_as_long_outage`.
- **Symptom:** Outages around a restart named no link, or lasted 2 s instead of 12. A move after a restart was recorded as an outage of 16 s.
- **Cause:** Outages are dated by the losses in topology records. The end of a retained adjacency recorded none, and a restart dropped the recent ones. An imported tunnel had no time since which it had its path, so it matched any earlier loss.
- **Fix:** Every end of an adjacency records a loss, from its last echo. The losses and each tunnel's time are handed over.
- **Test:** The three `RestartOutages` scenarios fail without the fix.
