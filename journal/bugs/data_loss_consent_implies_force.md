# data_loss_consent_implies_force
Status: fixed
- **Found by:** a reviewer, a model.
- **Symptom:** `lab apply --accept-data-loss` also took other routers' tunnels down.
- **Cause:** The tunnels of a removed router make it refuse its emptied links, and only the forced mode restarted a router that refuses.
- **Fix:** That consent restarts only a removed router, and only if all its blocking tunnels belong to removed routers. The other routers that refused then reload again.
  Separating the two options alone failed two existing tests, for the cause above. Deleting the tunnels first was rejected: a change that is then undone would have lost them.
- **Test:** `test_consent_to_data_loss_takes_no_other_tunnel_down` and `test_deleted_tunnel_blocks_no_change_of_a_link_that_it_uses` in tests/lab/test_lab_apply.py.
