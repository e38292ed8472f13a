# rollback_to_0_2_1_drops_new_fields
Status: a limit of 0.2.1, now with the operator's consent
- **Found by:** a model, by reading.
- **Symptom:** The manual's downgrade said that no write is lost, although 0.2.1 drops `prefixes`, `customer`, `protection` and `diversity`.
- **Cause:** That release has no such fields, so no later program can keep them there.
- **Fix:** The procedure lists the affected tunnels before anything stops, asks for the operator's decision, and keeps the backup that has the values.
- **Test:** `test_a_fresh_export_has_what_release_0_2_1_restores` requires that the manual names each such column.
