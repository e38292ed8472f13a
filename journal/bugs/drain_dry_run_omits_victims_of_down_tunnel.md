# drain_dry_run_omits_victims_of_down_tunnel
Status: fixed
- **Found by:** a developer, a model, with a tester's random operations on real processes.
- **Symptom:** A drain's moves gave a down tunnel of a higher priority a path, on which it preempted a working tunnel. `drain --dry-run` had named no such tunnel, and can exit with 0.
- **Cause:** The model saw the victims, but only called its answer not exact.
- **Fix:** The dry run lists them as `may_be_preempted`, and exits with 1. The preemption itself stays: a saved tunnel returns when it has a path, and the priorities decide.
- **Cost:** While a tunnel that may preempt is down, the random runs go on after the first race, up to their limit of about a second.
- **Test:** `test_dry_run_names_the_victim_of_a_down_tunnel_that_the_moves_unblock` in tests/lab/test_drains.py.
