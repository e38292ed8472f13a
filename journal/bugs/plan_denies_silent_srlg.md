# plan_denies_silent_srlg
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `plan --cut` said that an SRLG does not exist, with status 2, while its routers were silent.
- **Cause:** The usage error was raised before the unanswered routers were considered.
- **Fix:** A name is wrong only if the whole network was read. Otherwise the command names the routers, and exits with 1.
- **Test:** `test_plan_does_not_deny_an_srlg_of_silent_routers` in tests/lab/test_incomplete_view.py.
