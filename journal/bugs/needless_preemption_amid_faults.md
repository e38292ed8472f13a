# needless_preemption_amid_faults
Status: open
- **Found by:** `pomona sim explore`, in one of about 58,000 seeds: 58323146. It also fails at `f9383c67`.
- **Symptom:** "r0/t34 preempted r0/t3 although a path had room throughout".
- **Cause:** Not traced. The fix of [needless_preemption_from_stale_view](needless_preemption_from_stale_view.md) does not cover it.
- **Test:** `tests/known_issues/scripts/needless_preemption_amid_faults.py`.
