# local_proxy_padding_flaps_slow_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A link of 64 kbit/s and 200 ms through a proxy on the routers' own address lost each new connection.
- **Cause:** Until the peer's ports marker arrived, every write was padded to 1,024 bytes, outside the send window.
- **Fix:** Nothing is padded before the link is known to be direct. One padded marker then wakes the peer for the earlier writes.
- **Test:** `TransportPair.PadsNothingBeforeItKnowsThatNoProxyLiesBetween` in tests/unit/daemon/transport/transport_test.cc.
