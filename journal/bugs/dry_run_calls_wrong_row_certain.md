# dry_run_calls_wrong_row_certain
Status: open
- **Found by:** a developer, a model, with `RandomDryRuns`.
- **Symptom:** In 1 of 1,600 random tables over nearly full networks, the dry run called a row certain to be admitted, and the real run refused it.
- **Cause:** One cause was [a bug of the router](former_partner_blocks_move.md). In the remaining seed, the standby of a higher priority in the same wave took the row's link. The row had probably waited for the record of a deletion, which the model's runs did not let it do for long enough. That is not confirmed.
- **Fix:** Partial: the router's bug is fixed. The next step is to delay the records of deletions in the model's random runs.
- **Test:** `KnownSeedDryRuns.StillMissAPairThatOvertakesAWaitingRow` expects the failure.
