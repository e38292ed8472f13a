# census_withholds_prefixes
Status: fixed
- **Found by:** a tester (a model), on real processes. The census of logs with one replica had introduced it, and no release has it.
- **Symptom:** After a crash, a router with one replica forwarded no prefix while an unrelated router was dead. After its upgrade from 0.3.0 it answered 503 for as long.
- **Cause:** The forwarding table took the choice of an epoch for the read quorum, and the census precedes that choice. A handover of 0.3.0 does not say that the own copy is complete.
- **Fix:** The table gets its prefixes once the start has the best state of a read quorum, and nothing refutes it. No restart takes a census, since only a ready router restarts.
  Cost: a state that the census later refutes is forwarded until the file is corrected, as it is signaled.
- **Test:** `Forwarding.HeadEndForwardsItsPrefixesWhileItsCensusWaitsForADeadRouter`, and `RequestLogHandover.NeedsNoCensusWithoutAnOwnCopy`.
