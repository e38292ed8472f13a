# disk_from_before_upgrade_reads_as_other_network
Status: open
- **Found by:** the tester `origins`, a model.
- **Symptom:** Two routers were upgraded from 0.1.0, and had no `network_id` yet. The replica returned to its disk from before the upgrade. The owner stayed not
  ready, and blamed another network. 0.2.0 started by itself. `recover` ends the stop without a loss.
- **Cause:** The fix of `foreign_directory_without_network_id_overwrites_log` stops if the own copy is epochs ahead of all replicas and these have no origin. It
  stays, because that bug lost data.
- **Fix:** None. A disk of 0.1.0 has no identity, so in general the headers equal those of that bug. Not tried: exempting a replica whose epoch is the own
  copy's origin, which would cover the disks from the last start before the upgrade.
- **Test:** `tests/known_issues/scripts/disk_from_before_upgrade_reads_as_other_network.py`, expected to fail.
