# inventory_blocks_ledger_query_on_slow_link
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request that could not fit got 503 instead of 409 while an inventory crossed a link of 64 kbit/s.
- **Cause:** Ledger queries shared the stream of the plans, and waited for all fragments of the message before them.
- **Fix:** Small urgent plan messages count as signaling, and take its send budget.
- **Test:** `LinkShares.LedgerQueryOvertakesAnInventory` in tests/scenarios/overload/link_shares_test.cc.
