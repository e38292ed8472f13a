# swap_gives_bandwidth_of_working_tunnel_away
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** During a swap, a down tunnel that the backup lacks took one of the released paths, and a working tunnel stayed down.
- **Cause:** Only the rows of the backup were held down meanwhile.
- **Fix:** A swap first holds every missing path and standby of the network, and starts only if all routers confirm. It lasts a few round trips instead of 2 s. See [restore-releases.md](../restore-releases.md#a-restore-that-does-no-harm).
- **Test:** `BackupRestores.SwapGivesNoBandwidthToADownTunnel` in tests/unit/cli/tunnel/restore_test.cc.
