# A busy worker made the gateway download whole ZIP tables

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** 48 concurrent reads of 100 bytes made workers at their query capacity send 185 MB, and took 34 s.

**Cause.** The gateway asked each holder once for a table's CRC, and downloaded the table after any error.

**Fix.** It asks an overloaded holder again. If that lasts until the query's deadline, the read fails as overloaded, unless another holder runs v0.4.0.

**Test.** `TestOverloadedWorkersCauseNoDownloadOfALargeZipTable`.
