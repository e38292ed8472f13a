# reload_on_full_disk_loses_spare_record
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** On a full disk, a restart applied a refused file if an accepted reload had preceded the refusal.
- **Cause:** An accepted reload deleted the spare record, and could not write the next one.
- **Fix:** The spare is overwritten in place, and is created with twice the size that it needs.
- **Test:** `RefusedReload.AcceptedReloadReusesTheBlocksOfTheSpareRecord` in tests/unit/formats/config.
