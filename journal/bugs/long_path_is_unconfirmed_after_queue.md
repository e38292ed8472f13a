# long_path_is_unconfirmed_after_queue
Status: open
- **Found by:** `pomona sim explore`, seed 70613364 at `f9cdaaae`.
- **Symptom:** Each of a tunnel's 53 links had a queue of 390 ms. From 3.9 to 5.1 s after that had ended, the tunnel read `unconfirmed` six times, each for up to 7 ms. Its 59 routers shared three cores.
- **Cause:** After a queue, the liveness threads leave the ages to the event loops for 5 s, and the symptom ended when they took over again. The loops' lag probably added up to more than the 200 ms of slack.
- **Tried:** Nothing yet. The next step is to let a thread resume with a short list, and double that, as on a link of unknown rate.
- **Test:** `tests/known_issues/scripts/long_path_is_unconfirmed_after_queue.py`.
