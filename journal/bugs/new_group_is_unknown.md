# new_group_is_unknown
Status: open if the group's record takes over 1.5 s. Fixed otherwise
- **Found by:** reading, by a model.
- **Symptom:** A request that excluded a group which another router had just added got 400.
- **Cause:** The record with the group had not arrived yet.
- **Fix:** A write or a preview with an unknown group is judged 1.5 s after its arrival. Cost: a misspelled name gets its 400 that much later. No single owner can confirm that a group does not exist, so a record that takes longer still gives 400.
- **Next step:** The [topology poll](../topology-poll.md) could confirm it, but its digests cover only the live links. A digest of the groups needs a new field that every router computes.
- **Test:** `LateRecords.OfANewGroupMakeNoRequestInvalid` in `tests/scenarios/admission/stale_database_test.cc`.
