# first_start_under_wrong_clock_outranks_rebuilt_log
Status: fixed
- **Found by:** a developer, a model, while fixing `epoch_of_wrong_clock_outranks_rebuilt_log`.
- **Symptom:** A log began under a clock that was ahead, and was rebuilt before that time. All its routers restart, two of them on their earlier disks. The old log overwrites the rebuilt one.
- **Cause:** Origin, epoch and index of the old log are all higher, and no replica is caught up. The headers equal those of a rebuilt log beside two disks of its predecessor under right clocks.
  An enumeration found the same loss with one old and one empty disk, with one or two replicas, and without a `network_id`.
- **Fix:** No rule can choose, and a new log cannot record its predecessor, since it starts only on disks that have none. So no clock decides between two
  origins. A start goes on only if the chosen log has three copies (at most two disks are old) or the only caught-up replicas (a restart ends that), or if
  neither log has an append. Otherwise it stops, `recover` is refused, and the message asks to move the old directories away.
  Cost: with right clocks too, that step is now needed if no current replica kept running and fewer than three copies are current. Such a start used to repair itself.
  Limit: two logs that 0.2.0 both began under one `network_id` have no origins, so nothing tells them from two states of one log:
  see `wrong_clock_outranks_log_rebuilt_under_old_release`.
- **Test:** `RebuildModelTest` in tests/unit/core/request_log/copy_identity_test.cc: 4,560 cases of 1 to 3 replicas, clocks, recoveries, identities, and every
  tolerated choice of old and empty disks. Each ends with the documented remedy. 1,148 failed without the fix.
