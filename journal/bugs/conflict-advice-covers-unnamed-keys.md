# The base that a conflict advised overwrote a correction

**Found by** a design reviewer (a model).

**Symptom.** A conflict named the keys 0:100, and advised `--based-on 17`. That also overwrote a correction of 100:200.

**Cause.** The message described the first stamp, and advised the highest. A base claims that every key was read, and that number came from no read.

**Fix.** A conflict recommends no number, and says how far the conflicting keys extend. `Conflict.required_base` is no longer set.

**Cost.** A program that retried with `required_base` must read again.

**Tests.** `TestConflictRecommendsNoBase`, `TestJobsThatFollowTheAdviceLoseNoUpdate`.
