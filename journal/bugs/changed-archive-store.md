# An archive's store could become unsafe, or too slow to recover from

**Found by** an independent tester (a model) of the archive, by reading. Both were then shown by tests.

**Symptom.** A bucket that moved, under the same URL, to a service that ignores `If-None-Match` was accepted, so a former leader could replace a seal. And a recovery never loaded 32 full segments over a link below 4 MiB/s, although writes accept 256 KiB/s.

**Cause.** Only a new archive's store was probed. A load reads 32 objects at once, each within a minute.

**Fix.** Each leader repeats the probe after its first verification, and every ten minutes. Only the proof that the condition is ignored counts. It then writes nothing until a probe passes. A load that times out is repeated with one read at a time.

**Cost.** Two PUTs, a GET and a LIST for each probe. A load from a store that hangs fails after two minutes instead of one.

**Remains.** The writes before that probe are accepted. One record above 15 MiB needs a link that reads it within a minute.

**Tests.** `TestStoreThatBeginsToIgnoreTheConditionIsRefused`, `TestArchiveLoadsOverTheSlowestLinkThatWritesIt`.
