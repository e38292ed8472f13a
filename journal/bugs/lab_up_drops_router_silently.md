# lab_up_drops_router_silently
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `lab up` with a topology that lacked or renamed a router ran without its tunnels, with status 0. It also moved a new router's existing data directory aside.
- **Cause:** The topology was not compared with the lab's data.
- **Fix:** Both need `--accept-data-loss` or `--fresh`, and the refusal names the routers.
- **Test:** `test_router_that_lab_up_left_out_resumes_with_its_tunnels` in tests/lab/test_lab_apply.py.
