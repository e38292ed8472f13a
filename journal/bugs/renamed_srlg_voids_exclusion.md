# renamed_srlg_voids_exclusion
Status: fixed
- **Found by:** a reviewer, a model.
- **Symptom:** After an SRLG was renamed, tunnels moved onto a conduit that they excluded, or that was drained. No command said so.
- **Cause:** Constraints and drains hold names, and a name that no link has excludes nothing.
- **Fix:** `config check` and `lab apply` refuse a change that orphans an excluded SRLG, an administrative group, an explicit hop, or the drain of an SRLG or a router.
  `check` reports each orphan as a violation, or as a note while a router is unread, since its links may have the name.
  - Following the rename was rejected: a link that leaves one SRLG and joins another looks the same.
  - Refusing every orphaned drain was rejected: draining and then removing is how a conduit or a router is retired. A drain counts only if one of its links stays, by name or
    as a new link between the same routers. A link's own drain already follows a rename.
  - An orphan that exists already blocks no later change.
  - The first fix read only the routers that answered, so `lab apply` silently voided the exclusion of a dead head-end. While a router is unread, any rename of an SRLG or a group now needs `--force`.
- **Test:** `test_rename_that_voids_a_constraint_or_a_drain_needs_force_and_check_names_it` and the next two tests in tests/lab/test_lab_apply.py.
