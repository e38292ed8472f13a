# resize_and_restoration_credit_each_other
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel that was preempted during its resize stayed down for 12 s beside an empty path, and the resize got 503.
- **Cause:** Each of the two setups counted the other's unanswered Path as its own reservation on the full link, and so ignored the refusals. One of the Paths was always on its way.
- **Fix:** Once a link has refused either setup for its bandwidth, an unanswered Path earns no credit on it. The first attempt can still cost a round trip.
- **Test:** `LongLinks.TunnelThatIsPreemptedDuringItsResizeReturnsOnAnotherPath` in `tests/scenarios/admission/stale_database_test.cc`.
