# driver_reuses_connection_to_returned_host
Status: fixed
- **Found by:** a developer, a model, in one of 20 runs on [four machines](../many-machines.md).
- **Symptom:** Two violations of P2: a request "got no answer after 1 ms from a running head-end", 4 s after that head-end's machine had returned.
- **Cause, inferred from those times:** A lost machine closes no connection. The client discards a router's idle connections after a failure, but the driver had made no call to these two routers while they were away. So their first request went to a connection from before the loss.
- **Fix:** The driver closes a router's idle connections when it notices the loss or the return of its host. The run on four machines was not repeated.
- **Test:** `Client.ClosesTheIdleConnectionsOfOneRouter`. No test makes a host silent under the driver.
