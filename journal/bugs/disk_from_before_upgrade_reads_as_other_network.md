# disk_from_before_upgrade_reads_as_other_network
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two routers were upgraded from 0.1.0, and had no `network_id` yet. The replica returned to its disk from before the upgrade. The owner stayed not
  ready, and blamed another network. 0.2.0 started by itself. `recover` ends the stop without a loss.
- **Cause:** The fix of `foreign_directory_without_network_id_overwrites_log` stops if the own copy is epochs ahead of all replicas and these have no origin. It
  stays, because that bug lost data.
- **Fix:** An upgraded log takes the epoch of its last earlier state as its origin, so a replica at exactly that epoch is of the same log, and is refilled. Epochs are milliseconds of the wall clock in every release.
  A disk from an earlier start has no identity, and its headers equal those of the other bug. That start still stops, and the message names both causes.
- **Test:** the two tests `MigrationTest.ReplicasOn…` in tests/unit/core/request_log/copy_identity_test.cc.
