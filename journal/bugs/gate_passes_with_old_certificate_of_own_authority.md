# gate_passes_with_old_certificate_of_own_authority
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The gate passed although a router served its replaced certificate, if the chain's intermediate expired first.
- **Cause:** It compared only the chain's expiry.
- **Fix:** It compares a digest of the chain.
- **Test:** `test_gate_compares_certificates_that_expire_together` in tests/lab/test_regeneration.py.
