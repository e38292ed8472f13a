# reload_across_network_namespaces_gets_no_verdict
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** From another network namespace, `pomonad --reload` failed after 30 s although the file was applied.
- **Cause:** The verdict went to an abstract socket, which exists in one namespace only.
- **Fix:** The command enters the router's namespace, or fails before it signals. It also listens under the sender ID 0 if the router has another PID namespace.
- **Test:** `test_a_reload_command_in_another_network_namespace_gets_the_verdict` in `tests/lab/test_daemon.py`.
