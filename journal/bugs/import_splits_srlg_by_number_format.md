# import_splits_srlg_by_number_format
Status: fixed
- **Found by:** a lead of a tester, a model.
- **Symptom:** The SRLGs `17`, `17.0` and `017` became three, without a message.
- **Cause:** The check of spellings compared numbers as text.
- **Fix:** They count as spellings of one name, so the import asks to spell them alike or to rename one.
- **Test:** `TopologyImport.RefusesTwoSpellingsOfANumber` in tests/unit/formats/topology_import/topology_import_test.cc.
