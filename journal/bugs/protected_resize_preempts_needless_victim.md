# protected_resize_preempts_needless_victim
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** The increase of a protected tunnel preempted on both of its paths, although a third was empty.
- **Cause:** The present paths were kept whenever they were admitted, also by preemption.
- **Fix:** They are kept only if no other pair preempts on fewer links. Fault exploration then showed that the best path with its best second one is not the best pair either, in 4 of about 700 small networks. So the search branches on the links that preempt, up to 64 times.
- **Test:** `IncreaseTakesAnEmptyPathInPlaceOfAVictim` in tests/scenarios/admission/protected_requests_test.cc, and `explore_protected_requests`, which compares with every pair.
