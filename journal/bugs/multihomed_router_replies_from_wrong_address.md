# multihomed_router_replies_from_wrong_address
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A router that was dialed at its second address answered datagrams from its first, so a NAT dropped them, and the link ran without UDP.
- **Cause:** The wildcard socket took the source address from the routing table.
- **Fix:** Every datagram names the address of its TCP connection with `IP_PKTINFO` or `IPV6_PKTINFO`.
- **Test:** `DatagramSocketTest.DatagramLeavesFromTheAddressOfItsTarget`.
