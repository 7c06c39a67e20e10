# A hung file operation was reported late

- **Found by:** a reviewer (a model) of eased tests.
- **Symptom:** Beside other slow operations, the report took up to 20 s, and the test had been fitted to that.
- **Cause:** With two generations of operations, the timeout began only once the older had ended.
- **Fix:** There is one generation for each second of the timeout. Two end-to-end tests again check that `status` stops naming a recovered disk, with the default `repair_delay`; they needed no fix.
- **Cost:** None.
- **Test:** `TestMonitorReportsOneHungOperationAmongOthers`, with its original limits.
