# host_mac_ignores_trailing_characters
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** `--host-mac` with too many digits or bytes.
- **Symptom:** the forwarder delivers to another address.
- **Cause:** `ether_aton_r` ignores what follows the sixth byte.
- **Fix:** the whole text must match a pattern.
- **Test:** `test_an_invalid_option_of_the_forwarder_is_named`.
