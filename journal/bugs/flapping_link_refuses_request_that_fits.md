# flapping_link_refuses_request_that_fits
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A request gets 409 `unreachable` although its only link has been repaired and has room.
- **Cause:** A flapping link is held down for up to 3 s, and a request waits 2 s for a path.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/flapping_link_refuses_request_that_fits.py`.
