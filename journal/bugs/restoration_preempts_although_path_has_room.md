# restoration_preempts_although_path_has_room
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A restoration preempted a bystander, although the same cut had freed another path.
- **Cause:** A restoration preempted at once, from a database that shows freed bandwidth up to 1 s late.
- **Fix:** Before it preempts, a setup asks the owners of the links that lack free bandwidth. So does a tunnel that would go down for a broken constraint. Cost: one round trip before a preemption, or about 1 s if an owner does not reply.
- **Test:** `StaleDatabase.RestorationTakesFreedBandwidthInsteadOfPreempting` in `tests/scenarios/admission/stale_database_test.cc`.
