# late_head_end_forwarder_loses_packets_uncounted
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a tunnel moves while its head-end's forwarder is late.
- **Symptom:** packets are lost, and every `forwarder_timeouts` is 0.
- **Cause:** only held Resvs had a deadline, and a head-end holds none.
- **Fix:** a `push` entry with a new label has the same deadline. After 2 s the switch also reads unverified.
  The old LSP is still released at once: keeping it would let a dead forwarder block a drain.
- **Test:** `Forwarding.LateForwarderOfAHeadEndCountsAsATimeout`.
