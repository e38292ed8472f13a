# signal_loss_is_dated_at_last_keepalive
Status: fixed
- **Found by:** a tester, a model. No release had the bug.
- **Symptom:** On an idle link, 6 of 40 losses of signal started their outage 350 to 600 ms before the cut.
- **Cause:** A keepalive counted as overdue 1.5 intervals after the last known arrival. But on a link within one machine, the [liveness thread](../liveness-thread.md) reads its socket only on its ticks, so that arrival can be two intervals old.
- **Fix:** While the thread relays the link, the bound is 2.25 intervals. It stops relaying once it has found a datagram missing.
- **Cost:** A loss of signal that follows a silence can be dated at the signal for up to 450 ms instead of 300.
- **Test:** `LivenessThreadTest.LossOfSignalIsNotDatedBackWhileADatagramIsUnread`.
