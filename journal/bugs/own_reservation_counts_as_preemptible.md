# own_reservation_counts_as_preemptible
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** For a change that raised priority and bandwidth, the preview promised a preemption, and the refusal had no blocking link.
- **Cause:** The search counted the tunnel's own reservation as its credit, and again as preemptible.
- **Fix:** A credit has a priority, and is subtracted from the preemptible bandwidth if that includes it.
- **Test:** `Preemption.OwnReservationIsNotPreemptible` in `tests/scenarios/admission/preemption_test.cc`.
