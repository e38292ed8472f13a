# read_only_token_can_take_hundreds_of_megabytes
Status: open
- **Found by:** the [stress test](../stress-test.md), a model.
- **Symptom:** With `max_change_bytes` at 16 MiB, one query of all changes takes about 200 MB in the router. An availability report also holds all of its rows.
- **Cause:** A response is built whole before it is sent.
- **Tried:** A query now starts only once the previous one has its response, so the results of concurrent queries no longer add up. That was not measured. Encoding the changes from their segments as they are sent would remove the rest.
- **Test:** None for the remainder.
