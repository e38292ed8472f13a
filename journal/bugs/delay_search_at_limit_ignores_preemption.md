# delay_search_at_limit_ignores_preemption
Status: open
- **Found by:** a model, by reading.
- **Symptom:** A search under `max_delay_us` that reaches its limit of labels returns the path of least delay, whatever it congests or preempts.
- **Cause:** That path is the search's fallback. See [review.md](../review.md).
- **Tried:** Nothing yet.
- **Test:** None.
