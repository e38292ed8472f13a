# follow_stalls_behind_buffering_proxy
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Behind nginx with its default settings, `events --follow` printed nothing and timed out.
- **Cause:** The proxy held the header and the heartbeats back until its buffer was full.
- **Fix:** An event stream has the header `X-Accel-Buffering: no`.
- **Test:** `AnEventStreamTellsAProxyNotToBuffer` in `tests/unit/daemon/http/endpoints_test.cc`.
