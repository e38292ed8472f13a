# rollback_to_old_release_drops_down_tunnels
Status: open, since the refusal is in the programs of 0.1.0
- **Found by:** the tester `leads`, a model.
- **Symptom:** The `apply` of 0.1.0 refuses a tunnel that was down in the backup, with status 1. The backup keeps the row.
- **Cause:** Routers of 0.1.0 save only a tunnel that has a path, and its `apply` submits the highest priority first.
- **Fix:** None is possible in this release. A preempted tunnel would have to be submitted before the one that preempts it, and a backup can cause that order only by false priorities or partners. A tunnel over a cut link has no path in any order. The way back in `docs/operations.md` now resolves down tunnels first, and keeps the refused rows.
- **Test:** None: it needs the programs of 0.1.0.
