# full_disk_start_forwards_no_prefix
Status: fixed
- **Found by:** a tester (a model), on `029e9a77`, which had caused it.
- **Trigger:** a head-end starts on a full disk, with healthy replicas.
- **Symptom:** it restores its tunnels, but drops their traffic until space is freed.
- **Cause:** the prefixes waited for the end of catch-up, which syncs the own disk.
- **Fix:** they wait only for the read quorum, after which the loaded state has every committed request.
- **Test:** `Forwarding.HeadEndThatCannotWriteItsDiskPublishesItsPrefixes`.
