# A displaced session of a worker never registered again

**Found by** an independent tester (a model) of the registrations. v0.4.0 has the bug.

**Symptom.** A restarted worker stayed suspect and unready until the leader changed. Its stream had broken before its first assignment, and a delayed report of its earlier process had then registered.

**Cause.** The leader took every report of the former session for a delayed one. A session that has no incarnation yet is never told that it was displaced.

**Fix.** Such a report counts once the registered session has been silent for the silence timeout.

**Test.** `TestDisplacedSessionRegistersOnlyOnceItsSuccessorIsSilent`.
