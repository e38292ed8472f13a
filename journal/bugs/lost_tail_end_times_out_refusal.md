# lost_tail_end_times_out_refusal
Status: fixed in its cause that the simulator shows. Late answers remain part of [overload_collapses_network](overload_collapses_network.md)
- **Found by:** running [6,000 routers](../many-machines.md), where only 7 of 50,000 requests were refused while a machine was lost.
- **Symptom:** Requests for a tail-end on the lost machine got 503 instead of 409 `unreachable`.
- **Cause:** That refusal needs a [poll](../topology-poll.md) of all routers, which crosses the saturated ones up to four times. It started only after the request's wait of 2 s, although any poll since the request's arrival counts. [recorded_cut_awaits_lost_owner](recorded_cut_awaits_lost_owner.md) did the same to requests for other routers.
- **Fix:** The poll starts with the first search that finds the tail-end unreachable.
- **Gain:** A simulated `pomona-600` on 8 cores loses its 80 central routers in the burst. It refused 295 requests of the burst instead of 163, in one run each, with the same CPU time. An earlier build without the fix refused 244, so the noise is large. The 6,000 routers were not run again.
- **Test:** `TopologyPolls.StartWithTheRequestIfTheTailEndIsUnreachable`.
