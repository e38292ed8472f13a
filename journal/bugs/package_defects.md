# package_defects
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `make install PREFIX=~/.local` under dash installed into `./~`. The packaged manual had 52 dead links. journald recorded no entry as a warning. A purge left the units enabled. The OpenAPI file called every 503 of a switch safe to repeat. The `jq` step of the upgrade from 0.1.0 failed on a down tunnel.
- **Cause:** Each was never tried that way.
- **Fix:** The Makefile expands the tilde. The package has the journal and the license, and a `postrm`. The log has priority prefixes if standard error is the journal. The two texts are corrected.
- **Test:** `test_install_expands_a_tilde_that_the_shell_has_left`, `test_links_of_the_packaged_manual_lead_to_packaged_files` and `test_purge_disables_the_units` in tests/lab/test_installation.py; `LogOutput.GivesJournaldThePriorityOfEachEntry`.
