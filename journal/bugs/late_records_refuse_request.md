# late_records_refuse_request
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request was refused for a link that had been empty for 2 s.
- **Cause:** The refusal came after a fixed time, which a record on a long flooding tree exceeded.
- **Fix:** Before a refusal, the head-end asks the owners of the links that separate it from the tail-end, and searches again with their replies. Cost: one round trip for each refusal, and the new payloads `LedgerQuery` and `LedgerReply`. Without a reply, as from a router of the previous release, the answer is 503.
- **Test:** `LateRecords.OfFreedBandwidthRefuseNothing` in `tests/scenarios/admission/stale_database_test.cc`.
