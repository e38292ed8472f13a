# unseen_router_loses_its_drain
Status: fixed
- **Found by:** a developer (a model), as the limit of [an earlier fix](new_router_inherits_drain_of_retired_namesake.md). No release has it.
- **Symptom:** The newest router lost its drain if no neighbor had seen it since the upgrade, and all its links were removed and added again.
- **Cause:** Neighbors saved no generation of 0, so they could not tell that one from an unknown one, and guessed the highest in the network.
- **Fix:** A router stores on its own disk which neighbors it has seen with generation 0, and keeps a drain whose generation it does not know.
  Cost: one write, 1 s after the first start. A namesake inherits the drain if a neighbor has lost its disk after the retired router's record had expired, and `undrain` clears that.
- **Rejected:** An entry of the request log. Catch-up takes a log without any entry for a first start, or for a rebuild that has replaced nothing.
- **Test:** `DrainOfDeadRouter.StaysIfNoNeighborKnewItsGeneration`, and its opposite `EndsAlsoIfItsRecordHadExpiredBeforeTheDrain`.
