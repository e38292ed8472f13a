# slow_control_channel_counts_as_long_link
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** A link whose rate fell to 64 or 128 kbit/s advertised the transmission of a keepalive as its delay: 12 ms at 64 kbit/s. Tunnels with a delay bound then moved or went down. It was seen only in the simulator.
- **Cause:** The allowance of 25 ms for slow links applied only until a connection had proven a high rate. So a link that was slow from its start never showed the bug. An earlier note blamed frames of 1 KiB, which was wrong: nothing padded the probes. See [measured-link-delay.md](../measured-link-delay.md).
- **Fix:** While an excess is within that allowance, every fourth probe has 1 KiB of padding. If even the quickest of those takes 16 ms longer than the quickest round trip, the link has the allowance for the rest of its connection.
- **Limit:** A queue that never empties in 10 s is advertised as delay, since it cannot be told from a longer path.
- **Test:** `MeasuredDelay.FallOfTheRateIsNoDelayButDoesNotHideOne`.
