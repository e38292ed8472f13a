# audit_flags_retry_of_damped_tunnel
Status: open; there was no time to try a fix
- **Found by:** `pomona sim explore`, seed 6023078, which passes on `310b2db`, presumably by its timing. It was not run on real processes.
- **Symptom:** The audit of a quiet network reports pending work at a head-end, 14 s after the last change. No tunnel is affected.
- **Cause:** That head-end had just scheduled a reoptimization pass, with no change of the map and no command. The only other source of a pass is the timer that retries a tunnel whose congestion penalty has decayed. The audit reads the status once, and cannot tell this pass from work that never ends.
- **Test:** `tests/known_issues/scripts/audit_flags_retry_of_damped_tunnel.py`, expected to fail. It depends on the seed's timing.
