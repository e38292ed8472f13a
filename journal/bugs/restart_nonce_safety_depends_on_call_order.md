# restart_nonce_safety_depends_on_call_order
Status: fixed
- **Found by:** a reviewer, a model.
- **Symptom:** None is known. Setting the same restart path again restarted its sequence numbers, so only the order of the calls prevented a repeated AES-GCM nonce.
- **Fix:** A path with the same key keeps its sealer. The liveness thread gets the keys of a connection only once.
- **Test:** `DatagramSocketTest.LivenessDatagramsRepeatNoNonceOfTheLoopOrOfAnEarlierEpoch` covers the thread's keys. The restart path has none.
