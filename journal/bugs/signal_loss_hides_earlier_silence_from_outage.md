# signal_loss_hides_earlier_silence_from_outage
Status: fixed
- **Found by:** a model that tested real processes.
- **Symptom:** If a neighbor hung and its link lost the signal 500 ms later, that time counted as up.
- **Cause:** A loss of signal always dated the loss.
- **Fix:** It does so only within 1.5 keepalive intervals of the last arrival. Otherwise the last echo does.
- **Test:** `OutageRecords.LossOfSignalAfterASilenceStartsAtTheLastKeepalive` in tests/scenarios/restoration/outage_records_test.cc.
- **Cost:** A cut just after a lost keepalive is dated early, like a silent one.
