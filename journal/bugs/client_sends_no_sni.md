# client_sends_no_sni
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `pomona` could not reach a router behind a TLS proxy that selects its certificate by name.
- **Cause:** The client set the name to verify, but sent no server name.
- **Fix:** It sends a host name, and no IP address, as SNI.
- **Test:** `test_the_client_sends_a_host_name_but_no_address_as_sni` in `tests/lab/test_certificates.py`.
