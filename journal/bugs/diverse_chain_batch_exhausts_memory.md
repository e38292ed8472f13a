# diverse_chain_batch_exhausts_memory
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A batch of 19,000 tunnels, each diverse from the one before, needed about 13 GB and ended its head-end.
- **Cause:** Each error embedded the whole error of the partner, so the messages of a chain grew quadratically.
- **Fix:** An error names the partner, and quotes only the first write of the chain that failed. The head-end's peak is now 91 MiB. The other messages of the head-end and the request log quote at most one other message, and their lists are bounded by 8 blocking links or by the configuration.
- **Test:** `Requests.ErrorInAChainOfPartnersQuotesOnlyTheRootCause`.
