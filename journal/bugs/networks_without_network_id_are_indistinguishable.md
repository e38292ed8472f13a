# networks_without_network_id_are_indistinguishable
Status: open for two disks of a clone whose head-end has started 17 times, which leaves a backup. Fixed otherwise
- **Found by:** a model, reading the journal. A developer, a model, reproduced it for cloned networks on real processes.
- **Symptom:** A network is cloned from the disks of another, with the same router names and no `network_id` or the same one. One disk of the clone in the original network replaced acknowledged writes.
- **Cause:** The random origin of a log tells independent networks apart, but a clone inherits it. The copy with the highest epoch then won, and the others passed for old disks.
- **Fix:** Each state lists where its last 17 epochs began. An old copy is a prefix of that history, and a copy of another branch is not. A start stays not ready if its best state lacks a commit or a written epoch of another copy,
  or if three copies share no epoch with it. A router that overwrites such a copy first saves a backup. A recovery starts a new history, and so does the first epoch after release 0.3.0.
- **Cost:** Up to 300 bytes in the header, which each write stores. A disk that is over 16 epochs old gets a needless backup.
- **Not distinguishable:** If the original has not written since the clone, its disks are old disks of the clone. If only one replica has its only write, that write looks interrupted.
- **Next step:** Two copies from before the history may be old disks, which a log must tolerate. A history without a limit needs its own row, outside the header.
- **Test:** `ForeignDisks.*` tries every combination of foreign, empty and old disks, of independent and of cloned networks. `tests/known_issues/scripts/networks_without_network_id_are_indistinguishable.py` shows the rest.
