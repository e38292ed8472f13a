# preemption_notice_hides_freed_bandwidth
Status: fixed
- **Found by:** `pomona sim explore`, seeds 21106254 and 21133047.
- **Symptom:** "liveness: r11/t17 preempted r0/filler0 although a path had room throughout".
- **Cause:** A victim's notice lists the owner's full links, and its head-end then skips their ledger query. The notice listed a link on which another claim was about to free 2,600 Mbit/s more than it needed.
  That bandwidth was free before the notice arrived.
- **Fix:** The owner omits a link on which the preemptions in progress could leave room for the tunnel, so the head-end queries it. Only that case costs a round trip, and only if the tunnel would otherwise preempt.
  A notice, like a ledger reply, still cannot show a release that the owner learns of after sending it.
- **Cost:** In seed 21133047 the tunnel now takes a free path of nine hops, and is down for 322 ms instead of 115 ms. Six simulated cuts of conduits and sites on `pomona-600-tight` have the same restoration times as before.
- **Test:** `Preemption.VictimUsesTheBandwidthThatAConcurrentPreemptionFrees`.
- **A second form:** In seed 70029484 at `9c0b7c71`, the notice listed a link that another victim of the same Path filled. That one was claimed on another link, and left 2 ms before the notice arrived. The owner now omits such links too. `Preemption.VictimUsesTheBandwidthThatAnotherVictimFrees` covers it.
