# steady_reader_is_disconnected
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A client that read a response of over 4 MB at a steady 80 kB/s was disconnected after 10 s.
- **Cause:** The timeout ran until the socket was writable, which takes a third of a send buffer of 4 MiB.
- **Fix:** The timeout counts from the time at which the kernel last sent data. `TCP_NOTSENT_LOWAT` was rejected: it would disconnect slow readers of responses that fit the buffer today. The limit in api.md now names the TCP window, since a server cannot see reads that do not open it.
- **Test:** `Listener.KeepsAClientThatReadsSteadilyAndClosesOneThatStalls` in `tests/unit/http/server/listener_test.cc`.
