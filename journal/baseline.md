# The baseline

The baseline is commit `2c653e4`, the first with `pomona lab run`. It met the first milestone on its first run: 600
processes, 40,000 initial tunnels up, no violation, no unexpected adjacency loss, all of the planner's bandwidth
restored, and a p99 under 500 ms. The external audit found nothing.

```sh
make build
build/bin/pomona --lab DIR lab run WORKLOADS/pomona-600 --report report.json --keep
```

That commit does not bundle `pomona-600`; `workloads/pomona-600` of any later one is the same workload.

That first run shared its 32 cores with compilers (load average about 80), and had a p99 of 331 and 262 ms for the two
loss-of-signal cuts, with 4.9 MB PSS for each router.

The baseline is not a naive system. The design was known in advance, so it already has feedback in replies, detours
and SRLG plans. It lacks scarcity reports, the planning budget and the receiver-side link delay.

## The baseline of the failure matrix

The baseline for restoration at any moment is commit `7949f21`: release 0.2.1 (`6818647`) with only the changes to the measurement.
The figures are of its parent `1624ed5`, whose generator crashes on a link with another metric in `b_to_a`. For other topologies the two are the same.
[failure-matrix.md](failure-matrix.md) has the method and the figures. Run the same `benchmarks/failure_matrix.py` command in both checkouts.
