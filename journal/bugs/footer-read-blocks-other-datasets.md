# One dataset's footer reads blocked the descriptions of all others

**Found by** an independent tester (a model) of the guards and limits.

**Symptom.** Beside 20 descriptions of a table with 20,000 columns on slow workers, the description of a file of 1 kB had no answer in 45 s.

**Cause.** The process-wide limit on decoded footers was held during the read from the network. A schema that is too large for the cache was read by every request at once.

**Fix.** That limit is taken only after the read. Footers above 64 KiB that are in transfer have a limit of their own, 160 MiB, and a gateway reads each schema once at a time. So three stalled reads of the largest footers are needed to delay another large one, and none delays a small one.

**Cost.** Up to 160 MiB more for footers. Descriptions of one such table are answered one after the other.

**Tests.** `TestStalledFooterReadDelaysNoOtherSchema`.
