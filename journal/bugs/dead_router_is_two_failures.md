# dead_router_is_two_failures
Status: fixed
- **Found by:** a tester, a model. No release had the bug in this form.
- **Symptom:** `outages --by-failure` listed a dead router's own tunnels apart from the failure that the other head-ends had seen.
- **Cause:** Own outages joined only a failure that started later. Since a head-end dates its stop by the last report of its neighbors, they usually start after it.
- **Fix:** They join the nearest failure of that router, within 5.5 s in either direction.
- **Test:** `Failures.OwnTunnelsThatAreDatedLaterBelongToTheNearestFailureOfTheirRouter`.
