# old_disk_reuses_quarantined_label
Status: open
- **Found by:** exploration seed 15014039 at `01d135e8`. Later commits pass that seed only because their timing differs.
- **Symptom:** "packets of r1/t24 reach the label 451232 of r3, which belongs to r1/t9". r3 had started from a disk snapshot, and r2's switch still had an entry of r2's previous process.
- **Cause:** A boot's range starts at the stored end plus a random gap below 32,768. Two boots that read the same end differ only in that gap, and theirs started at 451219 and 451232.
  A router cannot tell an old disk from a current one before it assigns labels, because restorations wait for nothing.
- **Extent:** Packets are misdelivered only while an upstream switch is stale: for milliseconds if its router and forwarder run, and otherwise until its lease of 30 s ends. If the boots assign m and n labels, the calculated chance that their ranges overlap is:

  | Second boot | Chance | With 2,000 labels each |
  | --- | --- | --- |
  | Reads the same end: an old disk, or a crash before the first boot's write was synced | About (m + n) / 32,768 | 12% |
  | Has an empty disk | At most about (m + n) / 458,752 | 0.9% |
  | Has its current disk | None, until the ranges wrap around. With few labels that takes about 40 restarts within one lease | |

- **Considered, not built:**

  | Option | Why it is no fix |
  | --- | --- |
  | A larger gap | It lowers the first chance, but ranges then wrap around after a few restarts with a current disk, which is the common case |
  | A gap or a first label from the wall clock | It separates boots that are close in time. The stale label can be from a boot of any age |
  | No label for one lease after a start | Every start would wait 30 s, since any disk may be old |
  | Neighbors report the labels that they send | The stale switch's router is dead, or has restarted too, as in this seed |

- **Next attempt:** Only the switches still know the old labels. A forwarder could refuse a label that its switch had for another tunnel within the quarantine, and its router would then signal another label. That leaves a replaced host, whose switch is empty.
  A second label that identifies the tunnel, which the tail-end's switch checks, would cover every case, at 4 bytes a packet.
- **Avoidance:** Keep a router stopped for 60 s before it starts with an old or an empty disk.
- **Test:** `Forwarding.RestartFromAnOldDiskStillReusesALabel` expects the violation.
