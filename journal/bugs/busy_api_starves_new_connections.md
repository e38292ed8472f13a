# busy_api_starves_new_connections
Status: fixed
- **Symptom:** With 2,500 clients that write batches to one router, `GET /v1/status` on a new connection had no response within 5 s.
- **Cause:** Asio runs its handlers in order, so the server accepted one connection for each pass over 256 busy ones, about 70 a second.
- **Fix:** Up to 64 accepts are pending, but no more than the free slots for connections without a token, so a flood cannot close connections in their handshake.
  While a backlog exists, a newcomer does not displace an admin's connection that was used within 1 s.
  While the limit also refuses admins, an admin's request first waits for 16 passes. Status, ping and metrics are served beyond the limit.
- **Test:** `Listener.AcceptsABacklogInFewPassesAndAnswersAllOfIt`, `ABacklogDisplacesNoAdminBetweenTwoRequests`,
  `BusyAdminsYieldToABacklogThatTheLimitRefuses` and `ServesAHealthCheckWithATokenBeyondTheLimit`.

The figures are from a build at `-O1`, without TLS, with the lab and the clients on 3 cores of a machine at a load average of 42 to 56.

| Variant | Time to status | Writes whose connection was closed |
| --- | --- | --- |
| One accept in each pass, 2 runs | Over 5 s | 417 to 528, in 8 s |
| 64 accepts, 3 runs | 2.0 to 2.7 s | 4,153 to 4,863 |
| Also keep an idle connection whose socket has input, 3 runs | 2.3 to 2.6 s | 4,451 to 4,552 |
| Instead keep one that was used within 1 s, 10 runs | 0.01 to 0.85 s, and once 1.21 s | 0 to 328 |

The batch alone was not enough: every newcomer displaced a connection between two requests, so the backlog drained at the rate of writes, not of refusals.
The guess that those connections already had their next request was wrong. Their response had left in the same pass.

That variant failed on a quieter machine, at a load average of 15 to 17: faster writes took more of each pass, and status took 1.0 to 1.9 s.
So requests yield to the backlog. The values took turns, three runs each. The price is about 40% of the writes a second during such a flood.

| Passes that a request yields | Time to status, s | Writes answered in the first 3 s and that time |
| --- | --- | --- |
| 0 | 1.30, 1.85, 1.32 | 7,495, 5,896, 7,168 |
| 8 | 0.58, 0.64, 0.76 | 4,130, 4,498, 3,840 |
| 16, chosen | 0.34, 0.61, 0.40 | 3,584, 3,072, 2,830 |
| 32 | 0.39, 0.35, 0.33 | 2,560, 2,560, 2,304 |
