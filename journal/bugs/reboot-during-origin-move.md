# A reboot during the move of an origin left no leader

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Schedulers with `OLD=NEW` rebooted before a leader had moved the archive. They called the copy at NEW truncated, and offered to accept a loss, while OLD was complete. Empty disks beside a copy without the archive started a new cluster.

**Cause.** A recovery relocated every URL, and never read the former location.

**Fix.** Until the move is known to be complete, a recovery also reads the former location. It uses that archive if it is ahead, has no pointer, and has these schedulers' addresses, which a staging copy lacks. The next leader moves it as usual.

**Cost.** In that period, a former origin that drops packets delays each read of the head by 10 s.

**Test.** `TestRecoveryDuringAMoveOfTheOriginUsesTheFormerArchive`.
