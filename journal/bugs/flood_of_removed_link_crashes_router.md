# flood_of_removed_link_crashes_router
Status: fixed
- **Found by:** `pomona sim explore`, seed 70411651 at `f3dcc999`.
- **Symptom:** A router ended with a segmentation fault during a region's loss.
- **Cause:** It floods both directions of a failure that both ends have reported. The record of one end had lost that link since, so the other direction had no edge. The other uses of a reverse edge in restoration test for that, or need a usable edge.
- **Fix:** The flood skips that direction.
- **Test:** `FailureNotifierTest.FloodsAFailureWhoseFarEndHasSinceLeftTheDatabase`.
