# An upgraded gateway downloads ZIP tables from workers of v0.4.0

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** Between the gateways' and the workers' steps of the rolling upgrade, the first read of 100 bytes of a 30 MB table took 66 s at `--upload-limit 500KB/s`, with timeouts before it.

**Cause.** v0.4.0 published tables without checking their CRC, and its workers cannot compute one. So the gateway reads the table.

**Not fixed.** A CRC depends on every byte, so without the worker's help the gateway either reads them all first, or answers from a table that may be damaged. A check in the background would bring back that wrong answer. Upgrading the workers before the gateways avoids the download.

**Test.** `TestRangeOfALargeZipTableNeedsNoDownloadFromWorkersOfTheRelease`, an expected failure.

**Since v0.6.0.** Workers are now upgraded before gateways, and older ones are refused, so the expected failure is deleted. See [the upgrade rule](../upgrade-rule.md).
