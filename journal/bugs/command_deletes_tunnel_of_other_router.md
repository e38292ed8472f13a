# command_deletes_tunnel_of_other_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With an inventory whose ports were ahead of the rollout, `tunnel delete a/acme` deleted `b/acme`.
- **Cause:** No request named its router, and the routers of a host share the token and the certificate.
- **Fix:** The client sends `Pomona-Router`, and another router answers 421, which commands treat like silence. A router of the previous release ignores the header.
- **Test:** `test_a_call_does_not_act_on_another_router_at_its_address` in `tests/lab/test_request_delivery.py`.
