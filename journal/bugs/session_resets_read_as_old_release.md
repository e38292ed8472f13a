# session_resets_read_as_old_release
Status: fixed
- **Found by:** `pomona sim explore`, seed 6023659, which also fails on `310b2db`. It was not run on real processes.
- **Symptom:** A burst of connection resets raises `replica_unavailable`, with the advice to upgrade the replica from 0.1.0. The replica's next answer clears that diagnosis.
- **Cause:** 0.1.0 refuses a newer `hello` by closing the connection. `ReplicaSession::handle_closed` takes any three closes in a row before the first answer for that.
- **Fix:** The diagnosis is deleted, with the other code that served only old programs. Such a replica reads as not connected.
- **Test:** `FrameValidationTest.RepeatedSessionResetsRaiseNoAlarm`.
