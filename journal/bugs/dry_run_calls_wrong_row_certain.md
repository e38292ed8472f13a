# dry_run_calls_wrong_row_certain
Status: open
- **Found by:** a developer, a model, with `RandomDryRuns`.
- **Symptom:** In 2 of 1,600 random tables over nearly full networks, the dry run calls a row's verdict certain, and the real run gives another one.
- **Cause:** One cause was [a bug of the router](former_partner_blocks_move.md). In another seed, a row waited for the record of a deletion, and the standby of a higher priority took its link. The model's first search always saw earlier releases, and its protected requests always had the long wait before a preemption. The two remaining seeds are not traced.
- **Fix:** Partial. In some random runs a first search misses earlier releases, and a protected request has the short wait. The first change alone did not fix that seed.
- **Test:** `KnownSeedDryRuns.LetAPairOvertakeARowThatWaitsForARecord`. `KnownSeedDryRuns.StillCallAWrongVerdictCertain` expects the remaining failures.
