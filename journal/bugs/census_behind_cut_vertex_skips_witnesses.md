# census_behind_cut_vertex_skips_witnesses
Status: fixed
- **Found by:** a tester (a model), on real processes, in the first version of the [witnesses](../replica-set-witnesses.md).
- **Symptom:** A head-end in a site behind one dead router returned to a snapshot beside two former replicas. It became ready without a witness, and lost an acknowledged tunnel.
- **Cause:** The census, which may replace a witness, excused one router without a record. That router was a cut vertex, and hid the rest of the network.
- **Fix:** It excuses no such router while a witness is neither read nor among the routers that it knows to miss.
  An only witness can be that cut vertex itself, so a ready owner takes a second one from that witness's record. That costs such a router one more epoch in each start.
- **Rejected:** Excusing none before a witness is read. One dead router then blocked a start in a network of five, and three scenarios failed.
- **Test:** `DistantWitnesses.AreNotHiddenByACutVertexWithoutARecord` and `FormerReplicas.AreNotConfirmedByACensusBehindTheOnlyAdjacentWitness`.
