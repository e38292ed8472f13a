# config_check_passes_link_replacement_that_both_ends_refuse
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `config check` passed the replacement of a tunnel's only link, which both ends refused.
- **Cause:** A new link counted as up from the start.
- **Fix:** It comes up once both ends have accepted their files, and so after their tunnels have left. In a lab it comes first, as in `lab apply`.
- **Test:** `ChangePredictions.PassTheReplacementOfTheOnlyLinkIfTheNewOneComesFirst` in tests/scenarios/steering/predictions_test.cc.
