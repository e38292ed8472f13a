# memory_grows_with_past_partners
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Memory grew with each partner that was deleted and replaced by one of another name.
- **Cause:** A pair outlived its deleted tunnel, also after the survivor had stopped naming it.
- **Fix:** The table derives the pairs of a tunnel from its saved request, its change and its LSPs whenever these change.
- **Test:** `TunnelTableTest.APairWithADeletedTunnelEndsWhenTheSurvivorNamesAnotherPartner` in `tests/unit/core/tunnels/tunnel_table_test.cc`.
