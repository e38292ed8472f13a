# deleted_lab_directory_leaves_routers_running
Status: fixed
- **Found by:** a reviewer, a model.
- **Symptom:** After `rm -r LAB`, `lab down` reported 0 routers, and the routers kept their ports. `lab start`, `lab up --timeout 0` and `lab apply` reported success for a router that had exited at its start.
- **Cause:** The lab finds a process by the lock on a file, which a deletion hides. A start ended at `exec`.
- **Fix:** `lab down` and `lab up` also search `/proc` for a process that has a router's configuration file as its argument, and holds that router's deleted lock file. The command line alone
  would also match a daemon that somebody started by hand. Each start waits until the router answers or exits, after a check that no other process has its ports.
  The other lab commands fail while such a process runs: `lab kill` had reported success without ending it.
- **Test:** `test_down_stops_the_routers_of_deleted_files` and `test_commands_fail_if_a_router_exits_at_its_start` in tests/lab/test_lab.py.
