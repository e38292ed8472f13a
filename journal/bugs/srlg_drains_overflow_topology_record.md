# srlg_drains_overflow_topology_record
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** At a router with very long lists of SRLGs, a saved drain aborted `pomonad`, and again at every start.
- **Cause:** The configuration check bounded the links and groups of the topology record, but not its drains or its replica set notice.
- **Fix:** A drain that does not fit gets 409 `limit_exceeded`; uncommitted drains and a running reload count. The originator omits the drains and the notice that do not fit and raises `record_truncated`, so existing data starts. An omitted drain stays in force at its router, but no other router adopts it from there. A larger record was no option: routers of the previous release reject it.
- **Test:** `RecordLimit.*` in tests/scenarios/overload/configuration_limits_test.cc; `RecordSizeTest.NoticeThatOverflowsTheRecordIsOmittedWithAnAlarm` in tests/unit/core/link_state/convergence_test.cc.
