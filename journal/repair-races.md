# Three races of segment repair

## Problem

An LSP now survives a failure, so state that used to end with it can be late or lost. A review, and an exploration that
cuts further links and stops routers within 150 ms of a cut, found three faults.

| Fault | Found by | Fix |
| --- | --- | --- |
| Two failures start two repairs. The slower RepairResv replaced the faster one's working route by a route over the second failure | 1 of 16,000 seeds | A RepairResv names its failure. A branch point that has been repaired refuses it if its route no longer has that link |
| With over 128 failures, the TED forgot a notification that it had seen, so each cycle multiplied it, up to a frame of 13 MB | 1 of 16,000 seeds | A router forwards one notification for each adjacency ID |
| A preemption notice or a move request was lost in the failure. The claimant waited for its 2 s timeout, and the link stayed congested | Review | Each hop keeps the last unanswered notice, and a merge point resends it |

## Options

- For the late repair, comparing the kept suffix with the branch point's route needs no failure in the message. But a merge
  at the tail-end keeps no link, and a merge point may lie before a shared suffix.
- The refusal also hits a valid repair of a bypass whose first RepairResv never arrived. That costs a setup by the head-end,
  so it applies only to a hop that has been repaired before.
- Releasing a notified victim instead of repairing it would report the cause as a link failure, and would not cover move requests.
