# restore_ignores_old_path_of_down_tunnel
Status: fixed
- **Found by:** two testers, models.
- **Symptom:** `apply BACKUP --prune` left a tunnel down that was up in the backup. If that tunnel was unchanged, the command did not list it.
- **Cause:** Another tunnel held its links: an unchanged one, which no write moves, or one that had taken a new path because a `diverse_from` that the backup removes still blocked its old one.
- **Fix:** With the new optional field `moves_unchanged`, a restore of an unchanged tunnel starts an optional move to its `path`, and writes nothing. `apply` sends that only for the tunnels in the way of a down one, and then lists what is still down. Sending the rows that release a partner first was tried too, but covers only the second cause. Cost: a restore that leaves a tunnel down can take 2 s longer, or up to 20 s while tunnels keep moving. At first no field was needed, but then the `apply` of 0.2.0, which sends every path, moved every unchanged tunnel. Routers of 0.2.0 move nothing. restore_over_full_network_leaves_tunnel_down has the causes that no move removes.
- **Test:** `test_restore_returns_an_unchanged_tunnel_that_keeps_another_down` in tests/lab/test_backups.py, and `Restores.MoveAnUnchangedTunnelToTheirPathWithoutAWrite` in tests/scenarios/admission/head_end_test.cc.
