# large_conduit_cut_records_no_links
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `outage_of_new_path_names_no_link`.
- **Symptom:** An outage had no link if over 64 links of a router failed together, or if the link failed behind the Resv of a new path.
- **Cause:** The loss log kept 64 entries, and the recorder ignored a loss from before the tunnel took the path.
- **Fix:** The log keeps 256. If no later loss explains the failure of a path that is under 1.9 s old, an earlier one does. An outage that settles without a link names those of its path that are down.
- **Test:** `OutageRecords.PathThatFailsBehindItsResvNamesTheLink`, `OutageRecords.CutOfAHundredLinksNamesEach` in tests/scenarios/restoration/outage_records_test.cc.
- **Cost:** A topology record grows by up to 5 KB more after such a cut.
