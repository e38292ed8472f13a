# undeclared_delay_times_out_batch_that_fits
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A batch of 3,000 tunnels got 503s on an idle link of 10 Mbit/s whose delay of 200 ms was not declared.
- **Cause:** The window trusted only the declared round trip, and took the rest for a queue whenever round trips varied.
- **Fix:** It trusts the measured round trip once that has been steady.
- **Test:** `LongSlowLinks.LinkWithUndeclaredDelayCarriesABatchInTime` in tests/scenarios/overload/link_shares_test.cc.
