# old_disk_sends_packets_into_deleted_tunnel
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a head-end starts on a rolled-back disk over 1 s before its replicas, after a prefix has moved from a deleted tunnel to another one.
- **Symptom:** the prefix's packets leave at the deleted tunnel's tail-end until the replicas return.
- **Cause:** the head-end signals the tunnels of its disk before it has caught up, and the table published their prefixes.
- **Fix:** no entry has a prefix until the log has read its quorum, or a restart has handed the tunnels over. Withholding only the suspect prefixes is impossible, since a missing longer prefix diverts packets too.
  The prefixes then appear first as `drop` entries, because a forwarder can program any part of the events. An LSP to an earlier tail-end gets no `push` entry.
- **Test:** `Forwarding.HeadEndOnAnOldDiskPublishesNoPrefixUntilItHasCaughtUp`.
- **Cost:** after a crash, a head-end without a majority of its replicas forwards none of its own traffic, even if its disk is current. Transit traffic is not affected.
