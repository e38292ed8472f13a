# concurrent_reloads_of_containers_collide
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** For routers in PID namespaces that share a network, one `--reload` failed to bind, and another took the wrong router's verdict.
- **Cause:** All such commands share one socket name, and no datagram's sender was checked.
- **Fix:** A command waits for the name, and takes only datagrams whose credentials name its router.
- **Test:** `test_a_reload_command_ignores_the_verdict_of_another_process` in `tests/lab/test_daemon.py`.
