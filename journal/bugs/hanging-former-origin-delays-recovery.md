# A former origin that hangs delays a recovery (open)

**Found by** an independent tester (a model) of the fixes to recoveries.

**Symptom.** Schedulers with `OLD=NEW` reboot before a leader has moved the archive, and OLD hangs or drops packets. The recovery takes about 70 s instead of 12 s. Queries fail meanwhile if `grace_window` is shorter.

**Cause.** Every search for the archive reads OLD's head with a timeout of 10 s, and remembers no failure.

**Not fixed.** A remembered failure would also hide an OLD that answers again with the later records, so that a recovery could continue NEW's outdated copy. A fix must still read OLD before the seal. None was tried.

**Test.** `TestHangingFormerOriginDelaysOnlyTheFirstSearchForTheArchive`, which is expected to fail.
