# networks_without_network_id_are_indistinguishable
Status: open, and untested, for a network that was cloned from another's disks, whose logs have the same origin. Refuted otherwise
- **Found by:** a model, reading the journal.
- **Symptom:** By inference only: the disk of another network that has the same router names, and no `network_id` or the same one, could replace acknowledged writes.
- **Cause:** The configuration cannot tell such disks apart, but the random origin of each log can.
- **Fix:** None was needed for independent networks. No combination of foreign, empty and old disks within the tolerated losses lost or added a write.
- **Test:** `ForeignDisks.ReplaceNoWriteAndAddNoneWithinTheToleratedLosses` tries every combination.
