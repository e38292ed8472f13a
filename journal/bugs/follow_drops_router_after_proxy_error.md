# follow_drops_router_after_proxy_error
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After one 429 of a proxy, `events --follow` ran on without that router.
- **Cause:** Every definite error was taken as permanent.
- **Fix:** It names the router, and reconnects after any error. Three refusals in a row at every router end the command.
- **Test:** `test_follower_reconnects_after_a_refusal` in tests/lab/test_observation.py.
