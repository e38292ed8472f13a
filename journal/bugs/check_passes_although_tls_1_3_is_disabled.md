# check_passes_although_tls_1_3_is_disabled
Status: fixed
- **Symptom:** With `MaxProtocol = TLSv1.2`, `Protocol = -TLSv1.3` or security level 4 in the host's `openssl.cnf`, `pomonad --check` passed and the router started, but no link came up.
- **Cause:** Links set only their minimum version. OpenSSL reports an empty set of versions or suites only in a handshake.
- **Fix:** Links set both bounds to TLS 1.3, which weakens nothing. The security level is not lowered: loading a configuration runs one handshake in memory, and its failure names the host's setting.
- **Test:** `test_links_come_up_whatever_the_tls_versions_of_the_host` and `test_check_names_a_security_level_that_forbids_links` in `tests/lab/test_daemon.py`.
