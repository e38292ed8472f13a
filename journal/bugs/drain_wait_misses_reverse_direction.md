# drain_wait_misses_reverse_direction
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `drain srlg --wait` said "Drained" with a tunnel still on a link whose SRLG only one end lists.
- **Cause:** Only the ledgers of the routers that list the SRLG were read.
- **Fix:** The ledgers of both ends of each link are read.
- **Test:** `test_drain_finds_a_tunnel_from_the_end_that_does_not_list_the_srlg` in tests/lab/test_incomplete_view.py.
