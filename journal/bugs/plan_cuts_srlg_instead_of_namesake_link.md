# plan_cuts_srlg_instead_of_namesake_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `plan --cut NAME` gave an all-clear for a link, because an SRLG had the same name.
- **Cause:** The SRLG was preferred silently.
- **Fix:** A name with two different meanings is refused. `link/NAME` and `srlg/NAME` choose one.
- **Test:** `test_plan_tells_a_link_from_an_srlg_of_the_same_name` in tests/lab/test_incomplete_view.py.
