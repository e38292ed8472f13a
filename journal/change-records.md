# Change records

**Question.** Where does "who changed this?" live, so that it survives a lost disk and slows neither a burst nor a catch-up?

It must be in the request log, since nothing else is replicated, and in the write's own commit, since a second one would double the latency.

| Option | Rows for a burst's 8 writes at one head-end | Rows at the limit of 15,000 changes | Verdict |
| --- | --- | --- | --- |
| A row for each change | 8 more, and 8 deletions at the limit | 15,000 in each of four copies, which each start loads and verifies | Rejected, not built |
| The last change inside the tunnel's row, archived by the next write | 0 for a creation | As above, or as below | Rejected: two places to query, and a deletion has no row |
| Rows that are packed later | 8 more, and 8 deletions | 250 | Rejected: twice the row operations |
| Each change rewrites the open segment of up to 850 bytes | 1 or 2, because a commit has each key once | 1,250 | **Chosen** |

Concatenated protobuf messages decode as one, so a change is appended to its segment without parsing. A frame carries only the last value of a segment. Otherwise a batch would ship each change about ten times.

A replica applies each frame by itself, so "the same transaction" on the owner was not enough: a frame could end between a record and its write, and the owner's disk could then be lost. `encode_appends` never ends a frame there.

0.2.1 preserves unknown keys and unknown fields, so neither this nor `customer` needed a new stored format.

A token's name follows it as `name=USER`. A bare second word was rejected: with the words swapped, a long user name would have become a valid token. A token without a name is `admin`, and not a prefix of its hash,
which would let a read-only user test guesses of it.

A drain's reason is also in an entry of its own, because a drain can outlast its change record.

## Measurements

With `-O1` programs on a loaded machine, so only CPU times are given.

| What | Without | With |
| --- | --- | --- |
| 5,000 new tunnels on `pomona-600`, all threads over 5 s, median of 8 alternating bursts | 21.9 s | 21.6 s. Single bursts range from 17 to 33 s, so a cost of under 10% would not show |
| Of that, the threads that sync the saved requests; those that write the outage files | 2.04 s; none | 1.99 s; 0.36 s, of which 0.14 are heartbeats |
| A start with 2,000 tunnels until it is ready, with 64 and with 20,368 changes | 48 to 56 ms | 62 to 96 ms |
| The same on an empty disk | 54 to 79 ms | 84 to 92 ms |

So a full change log costs a start about 10 ms, or 25 ms after a lost disk, and no more however many changes follow.
