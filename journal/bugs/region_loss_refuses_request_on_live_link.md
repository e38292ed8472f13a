# region_loss_refuses_request_on_live_link
Status: fixed, before any release
- **Found by:** a tester, a model.
- **Symptom:** Ten routers stopped silently, and eight others paused for 550 ms meanwhile. Requests over those eight then got 409, or preempted on another path, although their links had room and had never been down. A standby path over such a link could not be used.
- **Cause:** The [flood after a region's loss](../machine-loss-repairs.md) reports the links that have missed two keepalives, and routers keep those as failures for up to 1 s. Searches excluded them. The owner's reply then agreed with the database, in which the link was up, and so counted as a confirmation of the obstacle.
- **Fix:** From a flood until each of its failures has had its record or has expired, setups and previews reach no verdict that needs a confirmation: no refusal, preemption or take-down. A standby path is judged by its evidence and its hop alone.
- **Cost:** After a region's loss, such a verdict waits for the records, or for about 1 s if a link has recovered. On a late router it can wait up to 3 s more, and the request then gets 503. A tunnel can switch to a standby that the region has broken too, until that one's PathErr arrives.
- **Second fix:** The first one exempted restorations, so as not to delay the preemptions of every machine's loss. Another tester, a model, then saw restorations preempt 2 to 6 of 8 working tunnels beside an empty path, some for good (`region_loss_restoration_preempts_beside_live_link`). They now wait too, for the records that follow the flood by 250 to 750 ms. That cost was not timed.
  A head-end of 0.3.0 took the flooded links for proven failures, and preempted likewise (`region_flood_misleads_previous_release`). Links of protocol version 3 now carry no notification while a failure is unproven, so such routers learn a region's loss from the records.
- **Test:** `RegionRepairsBesideAPause` in `tests/scenarios/restoration/region_repair_test.cc`.
