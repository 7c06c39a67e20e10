# `origin gc` in a restored copy deleted its source's live objects

**Found by** an independent tester (a model) of the inherited list of known faults.

**Symptom.** After a recovery drill, the first cluster lost a chunk with its holders' disks.

**Cause.** A restore inherits the table of uploads, and a copy cannot tell whether its source still runs.

**Fix.** The leader leaves out uploads of earlier epochs unless the call is forced, and the command says how many it kept.

**Cost.** After a real recovery, the old uploads need `--force`. The source still cannot see its copy, which can rely on the shared objects only for `--older-than`.

**Tests.** `TestOriginGCKeepsUploadsFromBeforeARestore`.
