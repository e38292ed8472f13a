# former_partner_blocks_move
Status: fixed
- **Found by:** a model, tracing a seed of the random dry runs.
- **Symptom:** After a tunnel's `diverse_from` had changed, a request that needed that tunnel to move was refused, although the dry run rightly called it certain.
- **Cause:** The tunnel kept the cached risks of its former partner.
- **Fix:** A tunnel's new LSP also clears its own cache.
- **Test:** `KnownSeedDryRuns.AgreeOnATunnelWhosePartnerHasChanged`. It is the one seed of `dry_run_calls_wrong_row_certain` that still failed. The seeds that have lost their timing are not explained.
