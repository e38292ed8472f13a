# definite_prediction_is_wrong
Status: open
- **Found by:** the seeded test `RandomPredictions`, in the simulator only.
- **Symptom:** Of seeds 7000 to 8499, 0 of 467 exact cuts, 0 of 872 exact drains and 2 of 1,098 all-clears of `config check` were wrong. Other seeds have three wrong cuts (3911, 5126, 6378) and one wrong drain (5110).
- **Cause:** The cuts involve a partner's move. In the changes, a down tunnel returns and preempts, mostly after congestion relief or a reoptimization. The drain was not traced.
- **Fix:** None yet.
- **Test:** `tests/known_issues/scripts/definite_prediction_is_wrong.py`, expected to fail.
