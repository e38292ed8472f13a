# new_tunnels_shorten_reoptimization_pass
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Tunnels stayed on their detour if others were added just after an undrain.
- **Cause:** The pass had a fixed number of visits, which the new tunnels used up.
- **Fix:** It skips the tunnels that were added after its trigger.
- **Test:** `OptionalMoves.PassVisitsEveryTunnelAlthoughOthersAreAdded` in `tests/scenarios/steering/moves_test.cc`.
