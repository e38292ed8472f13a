# config_check_passes_change_that_ends_standby
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** `config check` passed a topology in which a protected tunnel has no standby.
- **Cause:** The prediction reported only tunnels that go down.
- **Fix:** It also names those that end without their standby. `lab apply` needs `--force` for them.
- **Test:** `test_config_check_names_a_tunnel_that_would_lose_its_standby` in tests/lab/test_standby_tools.py.
