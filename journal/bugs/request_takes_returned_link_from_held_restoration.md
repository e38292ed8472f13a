# request_takes_returned_link_from_held_restoration
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After an unrelated cut, a request or a reoptimization took a repaired link, or in `request_takes_freed_room_from_held_restoration` bandwidth that had been freed, and a saved tunnel stayed down. No release had this bug.
- **Cause:** A tunnel that was down before a failure [waited](../earlier-paths.md#why-tunnels-still-stayed-down) 3 to 20 s, and requests and moves only 1.3 s.
- **Fix:** Only the tunnels of a head-end that has started wait, and not for a link that it has seen repaired. A request of that head-end ends the wait (`request_takes_room_of_started_tunnel`), and its moves keep off the path.
- **Test:** `PostponedRestoration.IsNotPostponedFurtherByAnUnreachableRouter`, `EarlierPath.*BeforeARequestTakesTheOtherPath` and `DownTunnel.TakesFreedBandwidthAtOnceBesideAnUnreachableRouter`.
