# lab_without_forwarding_fails_check
Status: fixed
- **Found by:** a tester (a model), on `029e9a77`, which had caused it.
- **Trigger:** `lab up` without `--forwarding` in a directory that has run with it.
- **Symptom:** `check` fails for good, because every switch is unverified.
- **Cause:** a router stores that it has a switch, and the lab never removed it.
- **Fix:** such a start removes the switches at the routers.
- **Test:** `test_a_lab_that_starts_again_without_switches_expects_no_forwarder`.
