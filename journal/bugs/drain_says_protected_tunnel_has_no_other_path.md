# drain_says_protected_tunnel_has_no_other_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `drain` said that a protected tunnel has no other path, although only its standby stayed.
- **Cause:** Only one of the reasons named the standby.
- **Fix:** Every reason says so if the active path is undrained, and the blocking tunnels are those of a diverse path.
- **Test:** `test_drain_says_that_only_the_standby_stays` in tests/lab/test_standby_tools.py.
