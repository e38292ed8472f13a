# preemption_cascade_on_longest_paths
Status: open for round trips over about 1 s; fixed below that
- **Symptom:** after one cut, each of eight priorities preempts the next, and the databases still change 10 s later.
- **Cause:** a victim is reported down before its bandwidth changes hands, so each step takes a notice to its head-end and a Path back: one round trip.
- **What was fixed:** each step also queried the link owners, and the first one tried a planned route without preemption. Notices now carry the owner's full links ([repair-crankback](../repair-crankback.md#a-victims-notice)).
  With a round trip of 900 ms, the databases agree after 8.8 s. `PreemptionCascade.ThroughAllPrioritiesConvergesInTime` covers that.
  Half of the real runs still took 10.3 to 11.1 s: if the lease behind the cut expired first, the PathErr listed no full links, and the first step took three round trips. The test's one-way cut has that order.
- **Why the rest is hard:** paths may have a round trip of 1.5 s. The victims would have to reroute in parallel, before they know that they are victims.
- **No fix keeps the other promises.** A victim is known only once its preemptor's Path has passed every link, and must be reported down before the bandwidth changes hands. So the steps are sequential, with one round trip each.
  In the script, seven steps of 1.32 s take 9.2 s. The notice of the cut and the last record each add 0.66 s, before any time for detection. Notifying the predicted victims early would take down tunnels that no setup then needs.
- **Test:** `tests/known_issues/scripts/preemption_cascade_on_longest_paths.py`.
