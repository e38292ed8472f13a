# reload_is_lost_after_stop_or_full_disk
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** A router could confirm a reload, and later start with its previous configuration.
- **Cause:** It only logged that it could not delete the kept configuration.
- **Fix:** That reload now fails with 503, and says why. A full disk does not prevent the deletion. A reload during which the router stops was never confirmed, and the next start reports it in `configuration_error`, which fails `check --redundant`. So does a start after a power loss that undoes a deletion whose sync had stalled.
- **Test:** `test_reload_fails_while_it_cannot_delete_the_kept_configuration` in tests/lab/test_reload_races.py.
