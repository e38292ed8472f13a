# on_path_attacker_affects_keepalives
Status: open
- **Found by:** a model, by reading.
- **Symptom:** An attacker on a link's path can divert the acceptor's keepalives until the next genuine datagram, and can delay a stall notice to add 3 s to a lease.
- **Cause:** The acceptor replies to the source of the newest authentic datagram, and a stall notice counts from its arrival.
- **Tried:** Nothing yet.
- **Test:** None.
