# slow_control_channel_counts_as_long_link
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A control channel below about 300 kbit/s, or a queue that lasts 10 s, is advertised as delay. Tunnels with a delay bound then move or go down. This was seen only in the simulator.
- **Cause:** The measured round trip includes the transmission of 1 KiB. See [measured-link-delay.md](../measured-link-delay.md).
- **Tried:** Nothing yet.
- **Test:** None. On real processes, an idle link of 128 kbit/s behind a proxy did not show it in 30 s.
