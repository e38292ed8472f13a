# link_local_address_is_refused
Status: fixed
- **Symptom:** `[fe80::1%eth0]:7470` was a syntax error, and `[fe80::1]:7470`, which Linux cannot dial, was accepted.
- **Cause:** `inet_pton` takes no zone.
- **Fix:** `parse_host` requires a zone exactly for a link-local address. A URL has it as `%25eth0` or `%eth0`. Certificates and the `Host` header omit it.
- **Test:** `test_link_local_addresses_carry_links_and_api_calls` in `tests/lab/test_addresses.py`, and `Endpoint.RequiresAZoneExactlyForALinkLocalAddress`.
