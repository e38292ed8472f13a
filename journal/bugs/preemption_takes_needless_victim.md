# preemption_takes_needless_victim
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request preempted a small and a large tunnel, although the large one sufficed on both links.
- **Cause:** A link kept the victims of earlier links even if the ones that it added sufficed alone.
- **Fix:** The selection drops the upstream victims that its surplus covers, highest priority first. Predictions use the same function. Links still choose one after the other, so the result need not be the smallest set for the whole path.
- **Test:** `Victims.UpstreamVictimStaysIfADownstreamOneSufficesOnBothLinks` in `tests/scenarios/admission/victims_test.cc`.
