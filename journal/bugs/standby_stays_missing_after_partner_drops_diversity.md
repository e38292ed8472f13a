# standby_stays_missing_after_partner_drops_diversity
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A protected tunnel stayed without a standby after its partner had dropped `diverse_from`.
- **Cause:** Only a change of the database repeated a failed build.
- **Fix:** A change of a partner's LSPs does too, at the same pace.
- **Test:** `IsBuiltOnceThePartnerDropsItsDiversity` in tests/scenarios/restoration/standby_test.cc.
- **Also covers:** `standby_is_not_rebuilt_after_diversity_is_cleared`.
