# preemption_on_many_links_times_out
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request with distant victims on 12 links took ten down, and then got 409.
- **Cause:** The Resv waited for the victims of one link after the other, for longer than the setup's timeout.
- **Fix:** A hop sends its choice upstream at once, in the new message VictimList, so all hops wait at the same time. Behind a router of the previous release they still wait in turn. A request that fails after its head-end has learned of victims gets 503, not 409.
- **Test:** `Victims.LinksWaitForTheirVictimsAtTheSameTime` and `Victims.RequestThatLosesItsPathAfterPreemptingIsNotRefused` in `tests/scenarios/admission/victims_test.cc`.
