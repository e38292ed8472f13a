# group_on_down_link_is_unknown
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Excluding a group that a down link had just joined got 400.
- **Cause:** That change did not invalidate the cache of groups.
- **Fix:** The check reads the graph, without a cache.
- **Test:** `ExcludedGroups.IncludeOneThatALinkJoinedWhileItWasDown` in `tests/scenarios/admission/constraints_test.cc`.
