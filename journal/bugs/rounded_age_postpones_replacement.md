# rounded_age_postpones_replacement
Status: fixed
- **Found by:** `EvidenceTest.TunnelThatStaysUnconfirmedGetsANewLsp`, after an unrelated change of timing.
- **Symptom:** An `unconfirmed` tunnel got its replacement one hold time late.
- **Cause:** Evidence that has stopped is listed again and again, and its rounding differs each time. A gain of microseconds counted as an advance.
- **Fix:** An advance must exceed `kAgeRoundingError`.
- **Test:** That one, which fails without the fix at this commit's timing.
