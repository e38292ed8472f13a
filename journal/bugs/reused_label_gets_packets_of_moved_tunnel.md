# reused_label_gets_packets_of_moved_tunnel
Status: fixed; the simulated forwarder was wrong, and no router changed
- **Found by:** `pomona sim explore`, in one of about 58,000 seeds: 58314321.
- **Symptom:** "packets of r0/t12 reach the label 17 of r1, which belongs to r0/t38". Just after their start, r0 moved t12 from the label 17 to 20, and r1 gave 17 to t38 within 3 ms of its release.
- **Cause:** A router quarantines its labels from the first read of its table with the admin token, or from the first acknowledgment. The [fix that tied this to the token](read_only_table_read_stores_label_range.md) put that step in the HTTP endpoint,
  which the simulated forwarder bypasses. So simulated routers began only with the acknowledgment, which in this seed came 176 ms after the read. The real forwarder reads through the endpoint.
- **Fix:** The simulated forwarder starts the quarantine with its read. The check is unchanged.
- **Limit:** A label that was reused before any forwarder had read a table is kept apart only by the [tunnel's tag](../forwarding.md#the-tag).
- **Test:** `Forwarding.LabelIsQuarantinedBeforeTheFirstAcknowledgment` has the same violation without the fix. `Endpoints.OnlyAnAdminsReadOfTheTableStartsTheLabelQuarantine` covers the daemon.
