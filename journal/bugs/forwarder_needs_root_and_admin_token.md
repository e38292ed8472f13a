# forwarder_needs_root_and_admin_token
Status: open
- **Found by:** a model, by reading.
- **Symptom:** The forwarder's unit runs as root, and needs the admin token on the router's host.
- **Cause:** No narrower token exists, and the unit can open only the socket of a switch that runs as root.
- **Tried:** Nothing. The fix is a third kind of token, with its own file, rotation and check, which is a new feature.
- **Test:** `tests/known_issues/scripts/forwarder_needs_root_and_admin_token.py` shows the token.
