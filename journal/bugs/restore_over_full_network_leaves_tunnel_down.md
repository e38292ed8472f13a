# restore_over_full_network_leaves_tunnel_down
Status: open
- **Found by:** a model, in 8 of 849 random backups that were applied over other tunnels on nearly full networks.
- **Symptom:** A tunnel that was up in the backup is down after `apply BACKUP`, which lists it.
- **Cause:** A tunnel that was down in the backup is up now and holds the bandwidth or the risks, or two tunnels each fill the other's old path.
- **Fix:** Two attempts removed other causes: restore_ignores_old_path_of_down_tunnel and restore_searches_before_its_path_is_released. The rest needs a working tunnel to be taken down first. No request does that without deleting or changing it, and an interrupted command would leave it so. Deleting the tunnel in the way and repeating the command restores both.
- **Test:** tests/known_issues/scripts/restore_over_full_network_leaves_tunnel_down.py, an expected failure.
