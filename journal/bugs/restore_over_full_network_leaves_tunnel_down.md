# restore_over_full_network_leaves_tunnel_down
Status: fixed
- **Found by:** a model, in 8 of 849 random backups that were applied over other tunnels on nearly full networks.
- **Symptom:** A tunnel that was up in the backup is down after `apply BACKUP`, which lists it.
- **Cause:** A tunnel that was down in the backup is up now and holds the bandwidth or the risks, or two tunnels each fill the other's old path.
- **Fix:** Two attempts removed other causes: restore_ignores_old_path_of_down_tunnel and restore_searches_before_its_path_is_released. The rest needs a working tunnel to be taken down. [restore-releases.md](../restore-releases.md) has the design. A tunnel that was up in the backup and stays down makes the status 1.
- **Test:** `test_restore_releases_a_tunnel_that_was_down_in_the_backup` and `test_restore_swaps_tunnels_that_hold_each_others_paths` in tests/lab/test_backups.py, and `Restores.HoldATunnelDownForTenSecondsAfterTheLastRequest`.
