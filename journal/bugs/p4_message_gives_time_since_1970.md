# p4_message_gives_time_since_1970
Status: fixed
- **Found by:** a model, in a run with 6,000 routers.
- **Symptom:** Before any recorded change, the diagnosis of a violation of P4 gave the time since 1970.
- **Cause:** `diagnose_partition` subtracted a time that was not set.
- **Fix:** It says "never".
- **Test:** `PartitionDiagnosis.ComparesWithTheMostCommonDigestsAndNamesExamples`.
