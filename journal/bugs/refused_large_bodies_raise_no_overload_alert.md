# refused_large_bodies_raise_no_overload_alert
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Batches got 503 `overloaded` for lack of memory, but `PomonaRouterOverloaded` did not fire.
- **Cause:** The HTTP layer refuses a large body before the endpoint that counts shed requests sees it.
- **Fix:** The layer reports the refusal, and the router counts it in `api_shed_requests`.
- **Test:** `Listener.BoundsTheLargeBodiesOfEachKindOfAccess` in tests/unit/http/server/listener_test.cc.
