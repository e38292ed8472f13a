# full_network_burst_times_out_requests
Status: open on saturated cores, and not measured on 600 routers. Fixed in the simulator
- **Found by:** a tester, a model.
- **Symptom:** In a burst of 5,000 requests on a full network, 190 got 503 instead of a verdict.
- **Cause:** Other setups contradicted each owner's report before the next one arrived, so a request kept searching and confirming.
- **Fix:** Head-ends [share which links are full](../full-cuts.md). An earlier fix made confirmed shortages final, which [caused false refusals](refusal_rests_on_ended_shortage.md).
- **Test:** `FullNetwork.GivesEachRequestOfABurstAVerdict`. Four simulated bursts on 60 routers and 2 cores had 9 timeouts before, and none after. `tests/known_issues/scripts/full_network_burst_times_out_requests.py` shows the open bug.

## On one core

- **Cause:** A late head-end repeated a query only after its timeout grace, but woke the waiting request after 300 ms. So 2,500 requests searched and listed their obstacles three times a second. That spent each slice's budget, after which one query left, of about 15 for each request.
  A request that waited for its time to preempt also searched again in every wake round, because it did have a path.
- **Fix:** A report is overdue only once its query would be repeated, and the queries have a budget of their own. Before its time to preempt, only a free path wakes a request.
- **Test:** `LedgerQueriesTest.ReportIsOverdueOnlyOnceItsQueryWouldBeRepeated` and `SetupTest.OnlyFreeBandwidthWakesARequestBeforeItMayPreempt`.
- **Gain:** The script had 692 and 862 timeouts before, with an optimized build, and 346 and 171 after, at `-O1`. A simulation of it on one core counts each 503, with four seeds:

  | Variant | 503s |
  | --- | --- |
  | Before, one seed | 2,505 |
  | The report's timeout has the grace | 449 to 710 |
  | And only a free path wakes a request | 407 to 742 |
  | And the queries' own budget | 364 to 936 |
  | **And a waiting setup's timer adds two batching delays** | 205 to 649 |
  | And a refusal takes its obstacles from a [known cut](../machine-loss.md), in a network of any size | 101 to 408 |
  | And a late router uses no proxy | 89 to 307 |

  Only the first step is beyond the noise. The last two were not adopted: the cut needs more exploration, and the proxy saves most on saturated machines with many head-ends.
- **Open:** Preemptions go on for the whole 5 s. While one is in progress on a link of the cut, its owner reports that it could make room, so each reply wakes all requests of the head-end for another round. That caused over half of the remaining rounds.
- **Tried later:** In eight simulations on one core, 1,559 and 1,796 of 40,000 requests timed out with two builds. Of those whose setup had not ended, about 40% waited only for such reports, and 17% each for a third or later attempt and in a hold-down.
  Leaving a preemption's surplus out of the report for priority 7 gave 1,431, which is within that noise. Counting a claim that may still fail as a reservation would end the wait, but would refuse requests for which the link had room throughout.
