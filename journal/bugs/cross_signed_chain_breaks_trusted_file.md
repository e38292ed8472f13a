# cross_signed_chain_breaks_trusted_file
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `pomona` rejected a valid chain whose root was appended to `trusted.pem` after a first `config generate`.
- **Cause:** That run had copied the chain's cross-signature there, and OpenSSL takes the first certificate with the issuer's name.
- **Fix:** Only self-signed certificates are copied.
- **Test:** `test_cross_signature_does_not_hide_a_root_that_is_trusted_later` in tests/lab/test_regeneration.py.
