# canceled_swap_leaves_tunnel_on_forbidden_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A tunnel stayed up on a link that it excludes, after a swap with its partner had been cancelled.
- **Cause:** The review of a moving tunnel is dropped because the end of its move schedules another. A cancelled swap ended the move without one.
- **Fix:** The end of every partner's move schedules a review.
- **On real processes:** the tunnel leaves the link as soon as the swap is canceled. Its partner then holds the bandwidth that the finder's script wanted to sell, so that script passes only without this step.
- **Test:** `SetupTest.CanceledMoveOfAPartnerIsFollowedByAReview`.
