# needless_preemption_amid_faults
Status: fixed
- **Found by:** `pomona sim explore`, in one of about 58,000 seeds: 58323146 at `9c0b7c71`.
- **Symptom:** "r0/t34 preempted r0/t3 although a path had room throughout".
- **Cause:** The free path crossed a router that had lost its disk and two of its replicas. Such a router advertises a drain, because it may have one. A refusal [already waited](transit_without_log_is_drained.md) for it, but a preemption took the drain as real.
- **Fix:** Before a request or a preview preempts, it also asks both ends of the drained links in its way. If one does not know its drains, and a free path exists without such drains, the request waits, and gets 503 `not_ready` with the router's name after its timeout. A restoration takes a drained path before it preempts, and needs no change.
- **Wrong first version:** Its test for a free path ignored the real drains too. A tester, a model, showed with `unready_router_blocks_preemption_beside_drain` that a drained link with room then made the request wait for a router that could never carry it. Refusals had the same error. Now only the drains that may not exist are ignored.
- **Cost:** Such a request is not served until that router has a copy of its log.
- **Test:** `LateRecords.TransitRouterWithoutItsLog*` in `tests/scenarios/admission/stale_database_test.cc`.
