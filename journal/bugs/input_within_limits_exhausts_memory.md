# input_within_limits_exhausts_memory
Status: a stated limit
- **Found by:** a model, by reading.
- **Symptom:** `apply` needs memory in proportion to the rows of a valid table, also if they name only unknown routers.
- **Cause:** It reads the whole file before it asks the network, so that no row is applied unless all are valid.
- **Fix:** None. Measured again: 1,999,000 rows, which is the limit, take 1.0 GB and 4.6 s, or 500 bytes a row. The manual now states that beside the limit. Asking the network first would help only a table for another network.
- **Test:** None.
