# resumed_loop_trusts_lease_of_stopped_thread
Status: fixed
- **Found by:** `test_a_resumed_router_does_not_trust_buffered_keepalives`, which failed now and then under the thread sanitizer. A model traced each change of the lease in the failing runs.
- **Symptom:** After a pause of 1.2 s, a router showed a link up whose neighbor had been silent for 0.8 s.
- **Causes:** There were two, and each hid the effect of a fix for the other.

  | The pause begins | Failed runs | The trace shows |
  | --- | --- | --- |
  | Within milliseconds of the link's start | 11 of 84 | No lease of the thread yet, and a grace of 0.3 to 4 s. In 3 runs the loop had one before the pause. In the others, the pause was its second late slice in a row |
  | 3 s later | 22 of 420 | No grace at all. The loop ran 2 ms before the liveness thread, whose flag still said that it held the lease |

- **Fix:** The second is a bug: only the thread cleared that flag, so a thread without a core could keep a dead link up for 30 s. No datagram can renew the thread's lease beyond a hold time, an interval and a round trip after its last pass. The loop now ignores the flag from then on.
- **Not changed:** The first is the documented [extension of a lease](../../docs/protocol/link-state.md#leases). A router cannot tell a pause from a wait for a core, and tunnels do not depend on it, since evidence gets no grace.
  Refusing a grace to a lease that has already expired would end adjacencies when an overload begins.
- **Cost:** One atomic store for each pass, and one load for each slice.
- **Test:** `LivenessThreadTest.LoopThatResumesBeforeItsThreadEndsAnExpiredLease` has the old timing in virtual time, and fails without the fix. The test on real processes no longer sleeps first, and its pause outlasts every extension.
