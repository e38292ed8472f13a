# restart_hides_release_of_broken_path
Status: fixed
- **Found by:** fault exploration.
- **Symptom:** A head-end whose path broke during its graceful restart released the reservation without a ledger event, so the events no longer added up to `reserved_mbps`.
- **Cause:** The import dropped all of its ledger events as repetitions, also those of the teardown.
- **Fix:** It drops only those from before it imports the tunnels.
- **Test:** None in the suite. Seed 108820 of `pomona sim explore` failed before and passes now.
