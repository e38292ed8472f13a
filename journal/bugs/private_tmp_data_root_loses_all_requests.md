# private_tmp_data_root_loses_all_requests
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With `--data-root /var/tmp/pomona` and the packaged unit, every gate passed, and a restart of all routers lost every tunnel.
- **Cause:** `PrivateTmp=yes` gave each router a writable `/tmp` and `/var/tmp`, which systemd deletes at each stop.
- **Fix:** The unit has no `PrivateTmp`, so both are read-only, and such a router fails to start unless `ReadWritePaths=` names its real directory. SQLite keeps
  its temporary data in memory. Cost: a router can read the host's `/tmp`.
- **Test:** `test_unit_offers_no_writable_directory_that_a_stop_deletes` in tests/lab/test_installation.py.
