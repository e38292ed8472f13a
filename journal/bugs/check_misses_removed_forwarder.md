# check_misses_removed_forwarder
Status: fixed. It also covers `check_misses_standby_without_forwarder`
- **Found by:** a tester (a model), with real packets.
- **Symptom:** `check` passed although a router without a forwarder dropped a tunnel's packets: after `DELETE /v1/forwarding/switch`, or after a switchover to a standby path through it.
- **Cause:** `check` took an earlier acknowledgment for a forwarder of 0.3.0, and read only the active paths.
- **Fix:** The deletion resets `forwarder_acknowledgments`, and `check` reads standby paths too.
- **Test:** `test_check_names_a_removed_forwarder_on_a_standby_path`.
