# rollback_to_old_release_drops_down_tunnels
Status: fixed, by removing the way back to 0.1.0
- **Found by:** a tester, a model.
- **Symptom:** The `apply` of 0.1.0 refuses a tunnel that was down in the backup, with status 1. The backup keeps the row.
- **Cause:** Routers of 0.1.0 save only a tunnel that has a path, and its `apply` submits the highest priority first.
- **Attempts:** No export can avoid it: a tunnel over a cut link has no path in any order. For a preempted one, two exports were tried on the programs of 0.1.0.
  With the lowest priority first, its `apply` sorted the rows again. With the preempting tunnel twice, first small, it refused the table. False priorities
  would change the requests. The way back in `docs/operations.md` therefore has the gate `check --wait --all-up`, which fails on a down tunnel. Without it,
  the old `apply` exits with 1, and `--refused` keeps each dropped row.
  - No backup can do it. The old `apply` reads only rows and drains from it, saves the drains last, and sorts the rows by priority. Only a tunnel's diverse
    partner goes earlier, which would change the request. So a preempting tunnel is always there before its victim, which the router then refuses.
  - One `apply` for each priority, lowest first, cannot be complete: two down tunnels of one priority may not fit together even in an empty network.
  - Data directories of format 1 need no new writer, since 0.1.0 writes them itself if its capacities are raised for the `apply`. On its programs, that
    saved one tunnel that was up and two that were down, and after a restart with the true files all three had their former states. The manual now
    has these steps. A tunnel without any path, as behind a cut, still ends in `--refused`.
- **Fix:** The fault is in the programs of 0.1.0, so the manual no longer offers that way. It has the way back to 0.2.1, whose `apply` saves a tunnel that is down. That takes a fresh export, since a backup from before the upgrade would lose every later write.
  On the programs of 0.2.1 (`6818647`), a fresh export with every field, a tunnel that was added after the restore, two tunnels behind a cut and a drain came back whole, and so did one with an added unknown column.
- **Test:** `test_a_fresh_export_has_what_release_0_2_1_restores` in tests/lab/test_backups.py compares an export with one that 0.2.1 wrote, and requires the manual to name each column that 0.2.1 lacks.
