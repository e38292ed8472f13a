# replicas_keep_retired_routers_copy
Status: open
- **Found by:** the tester `leads`, a model.
- **Symptom:** The replicas of a removed router keep its saved requests on disk and in memory.
- **Cause:** Only the owner's notice erases a copy, and a removed router sends none.
- **Fix:** Not attempted. A replica cannot tell a retired owner from a dead one, so no timeout is safe. Nor is erasing at the removal:
  `config generate` reinstates a router that was left out by mistake. It needs an explicit order to each replica, with the owner's
  generation.
- **Test:** None.
