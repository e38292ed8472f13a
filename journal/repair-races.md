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

## Other faults of the same run

Seeds 200001 to 300000 at e37649e had seven failures.

| Seeds | Fault | Fix |
| --- | --- | --- |
| 3 | A router spun while a keepalive waited for its send window, because the evidence's tick stayed in the past | It retries after 1 ms. Only that spin had made a saturated link's passes late, so repeated waits now raise `link_too_slow` |
| 1 | A move request named a removed edge whose index another link had taken, so the tunnel moved forever | The request's link must be on the path too |
| 1 | Failure notifications ignored the send window, and a 64 kbit/s link lost its lease | They fit the window, and the rest are dropped |
| 1 | An LSP that was set up over queued links kept age limits of 1.9 s, and read `unconfirmed` for milliseconds | A limit is at most the target age |
| 1 | Many leases expired together among four routers with 200 links | Not diagnosed. The seed passes once the spin is gone |
