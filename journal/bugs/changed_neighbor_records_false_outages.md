# changed_neighbor_records_false_outages
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `false_outage_for_path_just_left`.
- **Symptom:** A tunnel that left a link before its failure, or in the reload that ended it, got an outage.
- **Cause:** Such a loss was dated at the last keepalive, and any path left since then counted as failed.
- **Fix:** A reload dates the loss exactly. A path that was left before the loss's detection gives unknown time, since no router can tell which came first.
- **Test:** `OutageRecords.TimeOfAMoveBeforeTheNoticeOfASilentCutIsUnknown`, `OutageRecords.ReloadThatGivesALinkAnotherNeighborIsNoOutage` in tests/scenarios/restoration/outage_records_test.cc.
