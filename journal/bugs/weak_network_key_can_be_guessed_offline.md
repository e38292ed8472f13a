# weak_network_key_can_be_guessed_offline
Status: open for hand-written files and for keys that are already deployed. `config generate` refuses a new one
- **Found by:** a model, by reading.
- **Symptom:** A recorded handshake lets anyone test guesses of the network key, and any 16 printable characters were accepted as one. `config generate` creates random keys.
- **Cause:** The key's ID in the ClientHello is its unsalted SHA-256 hash. A salt would not help: the binder of a pre-shared key in TLS 1.3 confirms a guess just as well.
- **Fix:** `config generate` refuses a key that no host's directory has yet, unless it has 18 different runs of three characters that are no sequence. That refuses short, repeated and sequential values. A long phrase passes, since no test proves randomness.
- **Rejected:** A refusal by `pomonad`. It cannot tell a new network from a router of an existing one that has lost its disk or is being added, and those must start.
  A password-authenticated key exchange would have to fall back to the present handshake for 0.3.0, and anyone who answers at a neighbor's address could cause that.
- **Test:** `test_invalid_network_key_reaches_no_host`, `test_guessable_network_key_that_the_hosts_have_stays_valid` and `Secret.IsGuessableIfItIsShortOrRegular`. `tests/known_issues/scripts/weak_network_key_can_be_guessed_offline.py` shows the open case.
