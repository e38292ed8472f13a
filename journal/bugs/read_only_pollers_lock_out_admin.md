# read_only_pollers_lock_out_admin
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** 250 read-only connections that polled `/metrics` made an admin's commands time out.
- **Cause:** Each step of the admin's request waited in Asio's queue for one request of every other connection.
- **Fix:** All read-only connections together get one request or response slice in each round of the queue.
- **Test:** `Listener.ReadOnlyClientsShareOneTurnAgainstAnAdmin` in `tests/unit/http/server/listener_test.cc`.
