# new_group_is_unknown
Status: fixed
- **Found by:** reading, by a model.
- **Symptom:** A request that excluded a group which another router had just added got 400.
- **Cause:** The record with the group had not arrived yet. A first fix judged the request 1.5 s after its arrival, so a record that took longer still gave 400.
- **Fix:** A write or a preview with an unknown group gets 400 only once a [topology poll](../topology-poll.md) since its arrival shows that the database has every router's record. It is judged again every 300 ms, and gets 503 if no poll agrees within its timeout.
  The 1.5 s remain, since a poll through a router of 0.3.0 compares no records.
- **Wrong first version:** It compared the poll's result only when the 1.5 s had ended. While links flapped, the database had changed by then, and exploration showed a 503 for a misspelled name.
- **Cost:** One poll for a misspelled name. While records change all the time, or a router is silent, that name gets 503 instead of 400.
- **Test:** `LateRecords.OfANewGroupMakeNoRequestInvalid`, `LateRecords.OfADistantNewGroupMakeNoRequestInvalid` and `UnknownGroup.*` in `tests/scenarios/admission/stale_database_test.cc`.
