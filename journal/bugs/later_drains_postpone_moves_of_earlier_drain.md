# later_drains_postpone_moves_of_earlier_drain
Status: open; no fix was tried yet
- **Found by:** the tester `verdicts` (a model), on `72f6770`.
- **Trigger:** no fault. Three priorities, and a diameter of 75 ms. During `drain link bd --wait`, a script drains an empty link elsewhere every 600 ms. A drained router elsewhere keeps its own tunnels.
- **Symptom:** the tunnel of priority 7 stays on bd, beside an empty path, for as long as the other drains go on (over 8 s). `--wait` exits with 1.
- **Cause:** DrainOrder::handle_new_drain (src/core/tunnels/drain_order.cc) resets the one drain_time_ for every drain in the network, also for tunnels that already wait. compute_start_times counts the priorities on all drained edges, including tunnels that start at a drained router and never leave. The interval grew from 200 ms to 200 ms + 2 x diameter.
- **Test:** `tests/known_issues/scripts/later_drains_postpone_moves_of_earlier_drain.py`, expected to fail.
