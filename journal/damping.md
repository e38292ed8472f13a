# Damping of failing links and of misleading loads

**Problem.** Tunnels returned to a link after each of its repairs: 7,312 outages a minute on `pomona-60`. And a load feed that included the
tunnels' own traffic caused 17,000 moves in 24 samples, because each move made its old link look idle.

**Decision.** One penalty with a half-life of 5 minutes, as in RFC 2439, for each adjacency and for each tunnel's congestion moves.

- The link's ends advertise a flag, not the penalty. Head-ends that counted for themselves would disagree after a restart or a partition, and
  an advertised number would need a record whenever it decays. The flag is set by the record that reports the loss anyway, and costs one more to clear.
- Holding the adjacency down for minutes would be simpler, but a restoration may need that link, and P4 allows only 10 s.
- The third loss sets the flag, so one cut with a bounce during its repair, or a rolling restart of both ends, does not.
- Only congestion moves count for a tunnel. Counting reoptimizations too would leave it on a detour after a few unrelated cuts.

With a link that is cut 12 times, every 5 s, a tunnel of real routers now has 3 outages. The thresholds were chosen by reasoning, not by a sweep.
