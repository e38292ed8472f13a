# refused_change_has_side_effects
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A refused reload leaves the tunnels that it has moved on their new paths. A refused `lab apply` that removes a router first takes down its emptied links.
- **Cause:** No move is rolled back. See [congestion.md](../congestion.md).
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/refused_change_has_side_effects.py`.
