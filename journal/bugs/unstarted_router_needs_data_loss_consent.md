# unstarted_router_needs_data_loss_consent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** One run adds four routers. Correcting an address or a name before the rollout needed `--accept-data-loss`.
- **Cause:** The four became each other's replicas, and no answer tells routers that never started from routers that died with all copies of a write.
- **Fix:** A new router gets its replicas among the existing routers, unless new ones spread the copies over more sites or hosts, or outnumber the existing ones. In those two cases the consent stays, since the copies cannot be accounted for. Cost: existing routers store up to three more copies each.
- **Test:** `test_correcting_one_of_several_new_routers_needs_no_consent` in tests/lab/test_regeneration.py.
