# refusal_times_out_when_polls_fail
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** In a network of over 128 routers, a request for a dead tail-end got 503 while distant links flapped.
- **Cause:** A poll compares all live links with the database, so any link that is up but not advertised fails it.
- **Fix:** An unreachable tail-end needs only the proof that no live link leaves the routers that the head-end reaches. Each router XORs the IDs of its live links into a second digest, in which a link cancels out if both its ends are polled. Listing the unadvertised links instead would also serve full cuts, but that list has no bound. A refusal for bandwidth whose smaller side has over 128 routers still needs a poll that agrees on every link. Protocol: one optional field in two datagrams.
- **Test:** `TopologyPolls.ConfirmThatATailEndIsUnreachableWhileOtherLinksFlap`.
