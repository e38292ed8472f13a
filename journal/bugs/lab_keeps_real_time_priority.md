# lab_keeps_real_time_priority
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** Without `CAP_SYS_NICE`, but with a positive `RLIMIT_RTPRIO`, the lab's process kept its real-time policy after a cut.
- **Cause:** The call that restores the policy also cleared `SCHED_RESET_ON_FORK`, which needs that capability.
- **Fix:** If the call fails, it is repeated with that flag.
- **Test:** None. The fix follows sched(7).
