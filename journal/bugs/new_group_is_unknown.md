# new_group_is_unknown
Status: fixed
- **Found by:** reading, by a model.
- **Symptom:** A request that excluded a group which another router had just added got 400.
- **Cause:** The record with the group had not arrived yet. A first fix judged the request 1.5 s after its arrival, so a record that took longer still gave 400.
- **Fix:** A write or a preview with an unknown group gets 400 only once a [topology poll](../topology-poll.md) since its arrival shows that the database has every router's groups. It is judged again every 300 ms, and gets 503 if no poll agrees within its timeout.
  The 1.5 s remain, since a poll through a router of 0.3.0 compares no groups.
- **Wrong first versions:** They compared whole records and live links, which every flap changes. Exploration showed a 503 for a misspelled name in about one of 13,000 seeds. So the poll has a digest of the groups alone, which is compared as soon as it arrives.
- **Cost:** One poll for a misspelled name, and an added field in each. While a router is silent or the partition keeps changing, that name gets 503 instead of 400.
- **Test:** `LateRecords.OfANewGroupMakeNoRequestInvalid`, `LateRecords.OfADistantNewGroupMakeNoRequestInvalid` and `UnknownGroup.*` in `tests/scenarios/admission/stale_database_test.cc`.
