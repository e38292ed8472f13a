# srlg_drain_lapses_on_joined_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A link joins a drained SRLG. Once the routers that saved the drain stop, tunnels return to that link.
- **Cause:** `DrainTable::adopt_drains` keeps an adopted drain only while a reachable router advertises it, and never saves it.
- **Fix:** A router that adopts an SRLG's drain saves which routers advertise it. The drain stays, and the router lists it as its own, while all of those are unreachable. It ends once one of them is reachable and nobody advertises it, or with an `undrain` at this router.
- **Rejected:** Saving it as an ordinary drain. `undrain` reaches the routers at different times, so they would save it again from each other for ever.
- **Cost:** One more log entry for each adopted drain, and one for each SRLG from its `undrain` to its next drain. Release 0.3.0 ignores them.
- **Test:** `JoinedSrlg.*` in tests/scenarios/steering/changed_topology_drain_test.cc.
