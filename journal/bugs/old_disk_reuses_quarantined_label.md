# old_disk_reuses_quarantined_label
Status: fixed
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

- **Fix:** A label can still repeat, but no longer selects a flow by itself. Each frame carries [its tunnel's tag](../forwarding.md#the-tag), and a switch drops a frame whose label and tag belong to different tunnels.
- **Tests:** `Forwarding.LabelThatAnOldDiskReusesAcceptsNoFrameOfItsFormerTunnel`, and with real packets `test_a_stale_switch_that_sends_the_label_of_another_tunnel_reaches_no_host`.
