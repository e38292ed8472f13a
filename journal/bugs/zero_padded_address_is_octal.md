# zero_padded_address_is_octal
Status: fixed
- **Symptom:** `config generate` issued a certificate for 127.0.0.10 to the host `127.0.0.010`, and routers dialed 127.0.0.8.
- **Cause:** Three readers disagreed. OpenSSL reads decimal numbers, `getaddrinfo` reads octal, hexadecimal and short forms, and `inet_pton` refuses all of those.
- **Fix:** Configuration files, hosts files, plans and inventories pass a host through `parse_host`, which removes leading zeros and refuses every other name that ends with a number.
  Refusing leading zeros too was rejected: `192.168.001.005` worked in 0.2.1, and its files must still open.
  It also gives an IPv6 address one spelling: a hosts file had counted `::1` and `0:0:0:0:0:0:0:1` as two hosts, whose copies were on one machine.
- **Test:** `tests/lab/test_addresses.py`, `Endpoint.ReadsAnIpv4AddressAsFourDecimalNumbers` and `ApiUrl.ReadsAnAddressAsARouterDoes`.
