# tunnels_do_not_return_after_second_cut
Status: fixed
- **Found by:** a model, in `benchmarks/overload.py workloads/pomona-600`.
- **Symptom:** 5 s after a repair, `return_ratio` was 77 to 79%, below the guard of 90%.
- **Cause:** The two conduits of the workload share links. Those are lost twice within a minute and become unstable, so reoptimization avoids them, as specified. The guard still expected their tunnels back.
- **Fix:** The ratios leave out the tunnels whose earlier path has an unstable link, from the numerator too. The driver derives that from the adjacency losses that it has seen, so a router that damps a link without cause still fails the guard.
- **Test:** `CutMeasurementTest.ReturnRatioLeavesOutOnlyTheTunnelsOfAnUnstableLink`.
