# Paused holders delayed the failure of a correction

**Found by** an independent tester (a model), as a lead.

**Symptom.** The replaced object was missing, and its two holders were paused. With default settings, a correction of JSON Lines failed after 85 s, and one of Parquet after 146 s, although the manual said 30 cycles. With killed holders it took 30 s.

**Cause.** Each check made three attempts, and each attempt waited for the holders' timeouts. The 30 cycles began after the first check, and a second one had to end after them.

**Fix.** A pending version's check makes no further attempt after a refusal that has taken longer than one exchange may. The core repeats the check anyway. The same runs took 45 s and 77 s, and the manual names the two remaining timeouts.

**Rejected.** Counting the 30 cycles from the start of the first check would let one slow read fail a change.

**Test.** `TestPausedHolderDelaysTheFailureOfACorrectionByTwoTimeouts`.
