# optional_moves_take_room_of_standby_after_undrain
Status: fixed
- **Found by:** a developer, a model, with a tester's random operations on real processes.
- **Symptom:** After the manual's maintenance, a protected tunnel stayed without its standby path, because reoptimized tunnels had filled the undrained link.
- **Cause:** Each end of a link clears its own drain. The first record started the standby's attempt, which failed, and the next one was due 1 s later. The reoptimization starts after 400 to 700 ms. A standby that still remembers an earlier path returned in time, which hid the bug from the first versions of the test.
- **Fix:** After a cleared drain, the least interval between attempts is 100 ms.
- **Cost:** During an undrain, a head-end searches for its missing standby paths up to ten times a second, instead of once.
- **Test:** `StandbyPath.ReturnsBeforeTheOptionalMovesOfAnUndrain`.
