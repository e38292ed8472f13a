# other_false_adjacency_losses
Status: open
- **Found by:** `pomona sim explore`, and scenarios.
- **Symptom:** A working link can go down once after an abrupt loss of two thirds of its rate. 45 links that share 1 Mbit/s lost some adjacencies while they connected, in 3 of 48 seeds of 0.3.0.
- **Cause:** The send window allows more than the link can carry within a lease. See [shared_bottleneck_keeps_flapping](shared_bottleneck_keeps_flapping.md).
- **Tried:** Nothing yet.
- **Test:** None.
