# unconfirmed_tunnel_keeps_shared_prefix
Status: fixed
- **Found by:** a reviewer (a model), on `7e74a84c`, by reading.
- **Trigger:** two tunnels share a prefix, and the first by name is `unconfirmed`.
- **Symptom:** it keeps the traffic, although it reads down and the other reads up.
- **Cause:** both had equal `push` entries.
- **Fix:** the entry has the field `unconfirmed`, and such a tunnel keeps a prefix only if no other is up.
- **Test:** `Forwarding.EntryOfAnUnconfirmedTunnelSaysSo`, `FlowTableTest.UnconfirmedTunnelKeepsAPrefixOnlyIfNoOtherIsUp`.
