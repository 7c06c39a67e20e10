# A large restore committed a record that no segment could hold

**Found by** an independent tester (a model) of the archive.

**Symptom.** After a `restore` whose effect encoded to over 256 MiB, every change failed. A directory accepted the segment, and no scheduler could read it.

**Cause.** A segment holds whole records, and only reads had a size limit.

**Fix.** The writer passes over a record above 240 MiB with a checkpoint that replaces the content, and is stored in parts. That covers every kind of effect, and one that is already committed, which a refusal would not. No larger segment is written, and reads accept the larger segments of v0.4.0.

**Cost.** Changes wait for that checkpoint.

**Tests.** `TestRecordAboveTheObjectLimitIsArchivedAsACheckpoint`.
