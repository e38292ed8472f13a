# restore_moves_tunnels_that_block_nothing
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With one tunnel down after a cut, `apply BACKUP` moved unchanged tunnels back to their old detours, on links that were nearly empty.
- **Cause:** The first fix of restore_ignores_old_path_of_down_tunnel took every tunnel on a link of the down tunnel's path for a blocker.
- **Fix:** A tunnel is moved only if that path is up, and it either shares a risk with it as a diverse partner, or is on a direction of it that lacks room and would have room without such tunnels.
- **Test:** `test_restore_moves_no_unchanged_tunnel_that_blocks_nothing` in tests/lab/test_backups.py.
