# time_namespace_breaks_local_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A link between two routers of one machine never came up if one ran in a time namespace.
- **Cause:** Matching ports were taken as proof of a common clock, and frames were then stamped with it.
- **Fix:** The ports marker also carries a hash of the boot time offset, which is 0 outside a time namespace. Ends that differ treat the link as a remote one, and so does a router of the previous release.
- **Test:** `test_link_to_a_router_in_a_time_namespace_comes_up` in tests/lab/test_link_handshakes.py; `ClockTest.IdFollowsTheBootTimeOffsetOfTheTimeNamespace` in tests/unit/daemon/transport/transport_test.cc.
