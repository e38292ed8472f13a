# api_lowers_system_minimum_tls_version
Status: fixed
- **Symptom:** On a host whose `openssl.cnf` has `MinProtocol = TLSv1.3`, the API and its client still negotiated TLS 1.2. The server also enabled ciphers that the host disables.
- **Cause:** Both set the minimum to TLS 1.2 without reading it. Reading it first would not have been enough: Asio's constructor of a context has already lowered it to TLS 1.0.
- **Fix:** The context comes from `SSL_CTX_new`. `restrict_tls_context` only raises its minimum, and only removes ciphers from its list.
- **Test:** `test_the_api_accepts_no_tls_that_its_host_forbids` and `test_the_client_uses_no_tls_that_its_host_forbids` in `tests/lab/test_certificates.py`.
