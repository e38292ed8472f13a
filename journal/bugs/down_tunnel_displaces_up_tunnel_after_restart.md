# down_tunnel_displaces_up_tunnel_after_restart
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After a restart, a tunnel that had been down took the bandwidth of one that had been up.
- **Cause:** Whether a down tunnel keeps its saved path was decided once, while its tail-end was unreachable.
- **Fix:** Each new reason decides it again.
- **Test:** `Outages.TunnelThatStaysDownAfterItsTailEndReturnsDisplacesNoneInARestart` in `tests/scenarios/restoration/outage_test.cc`.
