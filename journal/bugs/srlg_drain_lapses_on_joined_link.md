# srlg_drain_lapses_on_joined_link
Status: open
- **Found by:** a tester, a model.
- **Symptom:** A link joins a drained SRLG. Once the routers that saved the drain stop, tunnels return to that link.
- **Cause:** `DrainTable::adopt_drains` keeps an adopted drain only while a reachable router advertises it, and never saves it.
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/srlg_drain_lapses_on_joined_link.py`.
