# repeated_link_name_loops_standby_setups
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With two links of the same name, a protected request got 201 without a standby, which was then signaled and torn down without end.
- **Cause:** Links of one name count as one risk. The pair of Suurballe's algorithm was checked only for shared SRLGs.
- **Fix:** It is checked for shared links too, so the request is refused and names the link.
- **Test:** `ProtectedPairTest.LinksOfOneNameAreOneRisk`.
