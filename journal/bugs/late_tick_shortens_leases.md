# late_tick_shortens_leases
Status: fixed
- **Found by:** a developer (a model), from a tester's lead. A regression of `be782f3`.
- **Symptom:** With timers of 20 and 60 ms, a batch of 12,000 tunnels ended adjacencies all over a network of five routers, even idle ones. Leases expired 20 ms after their last echo.
- **Cause:** A punctual tick after a late one added its negative excess to the lost time. The extension of the leases was then down to −40 ms, with any timers.
- **Fix:** The excess is never negative. What remains is busy_head_end_outlasts_short_hold_time.
- **Test:** `OverloadTest.PunctualTickAfterALateOneShortensNoLease` in tests/scenarios/overload/overload_test.cc.
