# victim_list_is_truncated
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A reply listed 2,048 of 3,000 victims, without saying so.
- **Cause:** The names travelled in the Resv, which had to fit one frame.
- **Fix:** They travel in small VictimLists, after all other signaling, and the Resv carries their number. A request waits for them until 1 s before its timeout; the new field `unlisted_victim_count` counts those that a slow link has not delivered by then. A router of the previous release passes on only the Resv's first 256 bytes of names.
- **Test:** `Victims.ReplyListsThousands`, `Victims.ReplyWaitsForNamesOnASlowLink` and `Victims.ReplyCountsTheNamesThatASlowLinkCannotDeliverInTime` in `tests/scenarios/admission/victims_test.cc`.
