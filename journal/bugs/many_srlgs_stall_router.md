# many_srlgs_stall_router
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With 254 links in 64 SRLGs each, any link change stalled the event loop for up to 1.9 s, and all adjacencies expired.
- **Cause:** The check of the link inventories ran in one step, and cost links² × SRLGs².
- **Fix:** A planner's identity comes from the SRLG index. The check takes one link, and then one SRLG's message, for each step of the work budget. The planner's search for due plans is sliced too, and a failure notification lists each end of its SRLGs once.
- **Test:** `InventoryReporterTest.CheckOfManyLinksAndSrlgsKeepsTheWorkBudget` in tests/unit/core/restoration/inventory_reporter_test.cc.
