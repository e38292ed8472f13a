# import_merges_srlgs_of_directions_silently
Status: fixed
- **Found by:** a lead of a tester, a model.
- **Symptom:** Parallel links with crossed port names were paired by those names, and each silently got the SRLGs of both.
- **Cause:** The merge of two directions listed different names and values, but not SRLGs.
- **Fix:** It lists them. An equal name still decides the pair, because a file does not say whether it names a circuit or a port.
- **Test:** `TopologyImport.ListsDirectionsWhoseSrlgsDiffer` in tests/unit/formats/topology_import/topology_import_test.cc.
