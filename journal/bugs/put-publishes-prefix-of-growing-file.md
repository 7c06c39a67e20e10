# `chunk put` published a prefix of a growing file

**Found by** an independent tester (a model) of the clients, by reading the code.

**Symptom.** A file that was still being written was published up to the size that it had when the command opened it.

**Cause.** The CLI hid the file's end from the client's check of the size, which also ran only once.

**Fix.** The client gets the file itself, and checks its size again before the submission. A writer that pauses for the whole command remains undetectable.

**Tests.** `TestPutRefusesAFileThatGrowsBeforeItsSubmission`, `TestPutRefusesContentThatGrowsDuringTheUpload`.
