# cloned_router_raises_no_duplicate_alarm
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Two running copies of a router kept all its links down, and no router raised `duplicate_router_name`.
- **Cause:** The alarm needed both copies to have an adjacency at once, but each replaced the other's connections.
- **Fix:** A hello carries an optional boot ID. A neighbor raises the alarm when an ID returns after another one.
- **Test:** `DuplicateNameTest.CopiesThatReplaceEachOthersConnectionRaiseOneAlarm` in tests/unit/core/link_state/convergence_test.cc.
