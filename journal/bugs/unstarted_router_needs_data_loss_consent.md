# unstarted_router_needs_data_loss_consent
Status: open
- **Found by:** the tester `rollouts`, a model.
- **Symptom:** One run adds four routers, which replicate each other. Correcting an address before the rollout needs `--accept-data-loss`.
- **Cause:** The four are silent, and count as lost copies.
- **Fix:** None. No answer tells routers that never started from routers that started, acknowledged a write and died, so the consent stays.
- **Test:** None that passes. See tests/known_issues.
