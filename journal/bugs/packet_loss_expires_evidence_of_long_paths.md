# packet_loss_expires_evidence_of_long_paths
Status: open
- **Found by:** a tester (a model), with `lab up --loss` on a ring of 24 routers.
- **Symptom:** Without a fault, working tunnels read `unconfirmed`. No adjacency ends. Each such tunnel gets an outage of about 2 s, since an outage starts at the last evidence.
  With bursts of 500 requests, 50 s at 2% loss gave 70 outages, and 60 s at 1% gave one.
- **Probable cause, not traced:** A lost segment stalls a link's stream for a retransmission timeout of at least 200 ms, which is all the slack that a long path has. Ages that name a stalled frame do not count either.
- **Attempt:** Ages near their limit now take the stream, which fixed blocked datagrams. It did not help here: one run at 2% then had 116 outages. Release 0.2.1 cannot emulate loss, so it was not compared.
- **Next attempt:** Send such ages both ways, and let an age count if its own label is older than the stalled frame.
- **Test:** `tests/known_issues/scripts/packet_loss_expires_evidence_of_long_paths.py`.
