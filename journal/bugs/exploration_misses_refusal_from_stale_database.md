# exploration_misses_refusal_from_stale_database
Status: fixed
- **Found by:** the mutation `refusal_trusts_the_database`, which 20,000 seeds did not detect.
- **Symptom:** Fault exploration passed although a head-end refused without asking the links' owners.
- **Cause:** Since [new_link_refuses_request_at_once](new_link_refuses_request_at_once.md), a refusal waits for the declared flooding delay, so the raised capacities had always arrived.
- **Fix:** The procedure runs a second time, with an undeclared queueing delay of 50 ms on every link, and less in networks of over 8 routers: on the ring of seed 6028761, 50 ms made the paths longer than the permitted 700 ms. The mutation is unchanged.
- **Test:** With the mutation, seeds 698 and 1689 fail. Without it, they pass.
