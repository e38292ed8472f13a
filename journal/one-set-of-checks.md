# One set of checks, and checks under churn

## Problem

`lab run` reported 0 violations after 163 outages without a fault, because the checks that ask for a cause read the
simulator's state. `check --wait` waited for a rest that a network with customers never has, and then reported every write in flight.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the checks get their facts | From the history and its mirror, which every testbed has | A second copy in the driver, which would drift again |
| An effect that a skewed clock dates before its cause | The verdict waits for the timestamp tolerance | A wider excuse, which would also hold in the simulator |
| Who preempted a victim | The down event names the preemptor | Inferring it from the ledgers' claims, which is ambiguous with two claims on a path |
| A finding of `check` under churn | It names a revision or a record version, and counts if every audit repeats it | Two audits 2 s apart: a write that waits for its quorum lasts 5 s. One consistent snapshot: it would need a protocol of its own |
| Exact databases under churn | Each record must match its ledgers once or be replaced. Equal digests vouch for the routers outside the sample | Reading every database, which is quadratic in the routers |
| A host that returns without a restart | Its boot ID tells. It is checked from a snapshot on, and its backlog as far as a gap allows | Holding the replay until it returns: the memory has no bound |
| The one-definition rule | A scan of the definitions with ctags: 0.3 s. It found the known duplicate in 0.1.0, and a new one | A link with `-flto -Wodr`, which needs a second build and sees one program at a time |

## What exploration showed

Without P3's evidence, cascades and queues broke the deadline in 7 of 3,000 seeds; with it, in none.

A link whose rate drops to 64 kbit/s under an open send window loses its lease once (3 of 3,000 seeds). No window can
foresee that, so it is exempt. The next connection on the slow link is not.
