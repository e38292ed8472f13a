# recorded_cut_awaits_lost_owner
Status: fixed
- **Found by:** `pomona sim explore`, once a misspelled group caused polls in small networks too.
- **Symptom:** After the loss of two neighboring routers, a request without room got 503, which named one of them, instead of 409.
- **Cause:** A head-end keeps the cuts at which its searches have failed, and a refusal that is polled takes its obstacles from them. The last records of two routers that are lost together show the link between them as up. If that link was full, the head-end waited for its owner. A preemption waited 1.5 s for the same reply.
- **Fix:** The obstacles leave out the links of unreachable routers.
- **Test:** `TopologyPolls.RefusalAwaitsNoOwnerThatWasLostAfterItsCutWasRecorded`.
