# recovery_move_reads_as_reoptimization
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** A tunnel that gave way to a down tunnel read like any `reoptimization`, also if its new path was no shorter.
- **Cause:** The [return to an earlier path](../earlier-paths.md) left no trace of its reason.
- **Fix:** The history's message starts with `gave way to a tunnel that has lost its path`, and the event has `setup.gives_way`.
- **Rejected:** A new value of `cause`, which therefore stays `reoptimization`. The decoders of 0.3.0 refuse an unknown one, so its commands could not show such a tunnel, and a restart back to it would fail.
- **Test:** `EarlierPath.TunnelLeavesThePathOfALateHeadEnd`.
