# stalled_switch_gets_expired_lease
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Also covers:** `late_lease_commit_extends_stale_forwarding`.
- **Trigger:** the switch stalls while a renewal of its lease is in its socket.
- **Symptom:** the switch forwards for 30 s after it resumes, with flows of any age, so packets enter a prefix's former tunnel.
- **Cause:** a hard timeout counts from when the switch reads the flow, and the commit was sent with it.
- **Fix:** the forwarder adds the flow to an open bundle, and commits only if the answer to a later request arrives in time. Open vSwitch starts the timeout when the flow joins the bundle, so a late commit cannot extend it.
  A lease that another program restores is replaced, or deleted if the table is outdated.
- **Test:** `SwitchProgrammerTest.LeaseThatAStallWouldExtendIsReplaced`, `SwitchProgrammerTest.RestoredLeaseIsDeletedOnceTheTableIsOutdated`, `test_a_renewal_that_waits_for_a_stalled_switch_grants_no_lease`.
- **Cost:** one more round trip every 5 s. The lease of a slow switch is shorter by twice its delay.
