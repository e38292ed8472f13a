# recovery_move_reads_as_reoptimization
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A tunnel that gives way to a down tunnel reports the cause `reoptimization`, also if its new path is no shorter.
- **Cause:** The [return to an earlier path](../earlier-paths.md) has no cause of its own.
- **Considered:** A new cause. The API's decoder refuses an unknown one, so the commands of 0.3.0 could no longer show such a tunnel. The transition's message could tell the reason instead.
- **Test:** None.
