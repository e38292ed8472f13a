# How a backup proves that it is complete

A truncated `tunnels.csv` was a valid table. `apply --prune` then deleted the tunnels after the cut, and a cut inside a number turned 100M into 10M.
The fix had to leave new backups readable by 0.1.0, which is the way back from an upgrade, and old backups readable by us.

| Option | Verdict |
| --- | --- |
| A last row with the row count | 0.1.0 would take it for an invalid tunnel |
| A title row above the header | 0.1.0 skips it, but scripts that read the first row as the header break |
| `SHA256SUMS` beside the files | Chosen. 0.1.0 ignores it, and `sha256sum` checks it and rewrites it after a deliberate edit |

The checksums alone cannot tell an old backup from a new one that has lost them, as in an interrupted copy. Their presence proves nothing either:
`export --replace` of 0.1.0 leaves a stale `SHA256SUMS` behind. So the mark of the format is in a file that both releases require and rewrite:
`missing-routers.csv` has gained the column `error`.

An old backup can only be checked for its final line feed. A cut between two rows stays undetectable, so `apply` warns, and `--prune` deletes nothing by it.

## Paths

Placing a full network anew refuses tunnels that were up. So `paths.csv` holds each path, and `apply` submits the tunnels with a path before all others, whatever
their priority: those paths fit together, and any search could take their bandwidth. The paths have a file of their own, so that `tunnels.csv` stays a plain table.

We filled REPETITA's Garr201201 (61 routers) with its demands times three, which left 2,666 tunnels up and 475 preempted, and restored the backup on new routers:

| `apply` of | Saved | Of these, down | Refused |
| --- | --- | --- | --- |
| 0.1.0 | 2,479 | Not measured | 662 |
| This design | 3,141 | 475. The others have their old paths | 0 |
