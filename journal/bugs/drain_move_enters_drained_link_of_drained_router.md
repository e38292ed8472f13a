# drain_move_enters_drained_link_of_drained_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel that could not leave a drained router moved onto one of its links just after `drain --wait` had returned 0 for that link.
- **Cause:** A Path listed each link into a drained router as known to be drained, which also waived the link's own drain.
- **Fix:** It lists links and routers apart, in the optional field `known_drained_routers`.
- **Test:** `DrainAdmission.KnownDrainOfARouterWaivesNoDrainOfItsLink` in `tests/scenarios/steering/drain_admission_test.cc`.
