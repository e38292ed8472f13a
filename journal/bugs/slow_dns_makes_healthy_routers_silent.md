# slow_dns_makes_healthy_routers_silent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With a name server that answers in 250 ms, `pomona status` called healthy routers silent.
- **Cause:** Asio's resolver ran one lookup for each router, one at a time, within each call's timeout.
- **Fix:** `HostResolver` runs the lookups of different names at once, and calls for one name share a lookup.
- **Test:** `test_slow_lookups_do_not_add_up_to_a_timeout` in `tests/lab/test_certificates.py`.
