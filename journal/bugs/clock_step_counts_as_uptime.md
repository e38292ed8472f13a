# clock_step_counts_as_uptime
Status: fixed
- **Found by:** a model that tested real processes.
- **Also covers:** `clock_step_after_boot_hides_outage`, `first_start_with_clock_ahead_hides_outages`.
- **Symptom:** A corrected clock turned an hour of downtime into uptime, shortened a reboot's outage from 30 s to 2 s, or hid all outages for 30 days.
- **Cause:** A step moved only the open outages, and not the periods, the closed outages or the start of the records.
- **Fix:** The file has a time scale of its own: see [record-clock](../record-clock.md).
- **Test:** `OutageStoreTest.CorrectionOfTheFirstClockMovesAllRecords`, `OutageStoreTest.ClockThatIsSlightlyBehindAfterARebootHidesNoDeadTime`, `OutageStoreTest.TimeThatALateStepSkipsIsUnknownUntilTheClockReturns` in tests/unit/daemon/outages/outage_store_test.cc. `Availability.AgreesWithTheSimulatorUnderRandomFaults` in tests/scenarios/records.
- **Cost:** A table `clock` in the outage file, which 0.3.0 ignores.
