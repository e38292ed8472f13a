# starved_checker_blames_routers
Status: open
- **Found by:** a tester, a model.
- **Symptom:** `lab run` can report false violations if it lacks CPU time, its disk stalls, or it applies a fault late.
- **Cause:** It dates a router's start, and a fault that no router confirms, from their issue. See findings 3, 6 and 13 of [promise-check.md](../promise-check.md).
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/starved_checker_blames_routers.py` pauses the lab for 4 s of every 5, and gets violations of P3.
