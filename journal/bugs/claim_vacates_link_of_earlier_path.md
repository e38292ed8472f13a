# claim_vacates_link_of_earlier_path
Status: fixed
- **Found by:** a developer, a model.
- **Symptom:** After a link was renamed, a protected tunnel gave up a path for a tunnel that had been preempted long before. No release had this bug.
- **Cause:** An LSP that had left its earlier path offered all of its links, also those that it had held all along.
- **Fix:** A tunnel neither offers nor vacates a link of its earlier paths.
- **Test:** `EarlierPath.LinkThatATunnelHasKeptIsNotVacated`.
