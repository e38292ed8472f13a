# dual_stack_name_pins_wrong_key
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** During a key rotation, a link whose host name has two addresses never came up again.
- **Cause:** Each failure advanced both the key and the address, so only two of the four pairs were tried.
- **Fix:** The key advances only after a whole pass over the addresses.
- **Test:** `test_dialer_tries_each_key_at_each_address` in tests/lab/test_link_handshakes.py.
