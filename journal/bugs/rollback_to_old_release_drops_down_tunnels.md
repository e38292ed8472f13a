# rollback_to_old_release_drops_down_tunnels
Status: open, since the refusal is in the programs of 0.1.0
- **Found by:** the tester `leads`, a model.
- **Symptom:** The `apply` of 0.1.0 refuses a tunnel that was down in the backup, with status 1. The backup keeps the row.
- **Cause:** Routers of 0.1.0 save only a tunnel that has a path, and its `apply` submits the highest priority first.
- **Fix:** No export can avoid it: a tunnel over a cut link has no path in any order. For a preempted one, two exports were tried on the programs of 0.1.0.
  With the lowest priority first, its `apply` sorted the rows again. With the preempting tunnel twice, first small, it refused the table. False priorities
  would change the requests. The way back in `docs/operations.md` therefore has the gate `check --wait --all-up`, which fails on a down tunnel. Without it,
  the old `apply` exits with 1, and `--refused` keeps each dropped row. One `apply` for each priority, lowest first, saved only one of two
  preempted tunnels in one trial, which was not traced. Not tried: writing data directories of format 1.
- **Test:** `tests/known_issues/scripts/rollback_to_old_release_drops_down_tunnels.py`, expected to fail.
