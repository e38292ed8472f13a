# weak_network_key_can_be_guessed_offline
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A recorded handshake lets anyone test guesses of the network key, and any 16 printable characters are accepted as one. `config generate` creates random keys.
- **Cause:** The key's ID in the ClientHello is its unsalted SHA-256 hash.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/weak_network_key_can_be_guessed_offline.py`.
