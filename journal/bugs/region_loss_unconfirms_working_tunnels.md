# region_loss_unconfirms_working_tunnels
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With 156 routers on one core, a region's loss made thousands of working tunnels read `unconfirmed`.
- **Cause:** Evidence crossed each router's event loop, which waited up to seconds for a core.
- **Fix:** The [liveness thread](../liveness-thread.md) relays the evidence and keeps the leases.
- **Cost:** Link protocol version 4, one more thread and UDP socket, and about a quarter more idle CPU time.
- **Test:** `LivenessThreadTest` in tests/scenarios/overload/liveness_thread_test.cc, which covers late and hung loops, a reused label, a restart and a neighbor of version 3; tests/unit/core/liveness; `LoopMonitorTest`.
