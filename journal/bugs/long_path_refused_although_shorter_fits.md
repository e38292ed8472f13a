# long_path_refused_although_shorter_fits
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request got `max_delay` although a path of fewer links met the bound on the length.
- **Cause:** The repeated search used the delay limit of the rejected path's hop count.
- **Fix:** It prunes each partial path by the limit of its own hop count.
- **Test:** `PathFinderTest.APathOfFewerLinksMayHaveMoreDelayThanTheRejectedOneMay` in `tests/unit/core/paths/path_finder_test.cc`.
