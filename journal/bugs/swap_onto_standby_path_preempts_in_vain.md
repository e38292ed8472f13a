# swap_onto_standby_path_preempts_in_vain
Status: fixed
- **Found by:** a tester, a model. Release 0.3.0 has it too.
- **Symptom:** A change ended a tunnel's protection, and needed its diverse partner on the old standby path. Each repeat got 503 and took a victim down about 40 times. Without a victim it got 409.
- **Cause:** The search for a swap ignored both LSPs of the tunnel, but the check of the partner's reserved LSP ignored only the active one. So each attempt failed after its preemption, and the next search found it again.
- **Fix:** Both follow one rule: a partner may take the standby path if the swap releases it, which it does if the new request is unprotected. The search of a tunnel that stays protected keeps its partners off that path. That second case was found by reading, and has no test.
- **Test:** `SwappingPartners.TakeTheStandbyPathOfAChangeThatEndsTheProtection`.
