# request_takes_returned_link_from_held_restoration
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After an unrelated cut, a request or a reoptimization took a repaired link, and a saved tunnel stayed down. No release had this bug.
- **Cause:** A tunnel that was down before a failure [waited](../earlier-paths.md#why-tunnels-still-stayed-down) 3 to 20 s, and requests and moves only 1.3 s.
- **Fix:** That wait does not apply to a path over a link that has returned.
- **Test:** `PostponedRestoration.IsNotPostponedFurtherByAnUnreachableRouter`.
