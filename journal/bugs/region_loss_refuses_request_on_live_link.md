# region_loss_refuses_request_on_live_link
Status: fixed, before any release
- **Found by:** a tester, a model.
- **Symptom:** Ten routers stopped silently, and eight others paused for 550 ms meanwhile. Requests over those eight then got 409, or preempted on another path, although their links had room and had never been down. A standby path over such a link could not be used.
- **Cause:** The [flood after a region's loss](../machine-loss-repairs.md) reports the links that have missed two keepalives, and routers keep those as failures for up to 1 s. Searches excluded them. The owner's reply then agreed with the database, in which the link was up, and so counted as a confirmation of the obstacle.
- **Fix:** From a flood until each of its failures has had its record or has expired, requests, previews and moves reach no verdict that needs a confirmation: no refusal, preemption or take-down. A standby path is judged by its evidence and its hop alone.
- **Cost:** After a region's loss, such a verdict waits for the records, or for about 1 s if a link has recovered. On a late router it can wait up to 3 s more, and the request then gets 503. A tunnel can switch to a standby that the region has broken too, until that one's PathErr arrives.
- **Not covered:** A restoration does not wait, since that would delay the preemptions of every machine's loss. So in that second it can preempt although a recovered link has room.
- **Test:** `RegionRepairsBesideAPause` in `tests/scenarios/restoration/region_repair_test.cc`.
