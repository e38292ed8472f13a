# reload_blocks_on_silent_dns
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With a host name in `api.listen` and a silent name server, a reload blocked the event loop for 20 s.
- **Cause:** A reload resolved the name on the event loop, although only a restart applies it.
- **Fix:** A reload keeps the resolved address, and reads its files on another thread.
- **Test:** `test_a_reload_resolves_no_host_name` in `tests/lab/test_daemon.py`.
