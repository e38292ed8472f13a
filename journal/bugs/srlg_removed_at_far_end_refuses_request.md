# srlg_removed_at_far_end_refuses_request
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request that excludes an SRLG got 409 just after both ends of a link of 150 ms had removed the link from it.
- **Cause:** A link has the SRLGs that either end lists, but only the near end was asked. It confirmed its own stale copy of the far end's record.
- **Fix:** A refusal also asks the far end of a link that an excluded SRLG or a partner's SRLGs reject, as it did for a drain. That refusal takes the round trip to the far end.
- **Test:** `LongLinks.SrlgThatTheFarEndHasRemovedRefusesNothing` in `tests/scenarios/admission/stale_database_test.cc`.
