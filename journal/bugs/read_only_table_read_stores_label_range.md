# read_only_table_read_stores_label_range
Status: fixed
- **Found by:** a reviewer (a model), on `7e74a84c`, by reading.
- **Trigger:** any client reads `GET /v1/forwarding`.
- **Symptom:** the router uses long, quarantined labels from then on, also after restarts, and so do the routers on its tunnels' paths.
- **Cause:** the first read enabled the stored range.
- **Fix:** only a read with the admin token, or an acknowledgment, enables it. A first fix required the acknowledgment, and so took the quarantine from forwarders that send none.
- **Test:** `Forwarding.ReadingTheTableStoresNoLabelRange`, `Endpoints.OnlyAnAdminsReadOfTheTableStartsTheLabelQuarantine`.
