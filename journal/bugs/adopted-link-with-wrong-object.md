# An adopted chunk with a wrong object was lost with the old files

**Found by** an independent tester (a model) of the known issues.

**Symptom.** `status` warned of the wrong object, but every copy stayed a link. After the old system had deleted its files, the chunk had no bytes anywhere.

**Cause.** Workers never learned the result of the leader's hash.

**Fix.** A worker with links asks every four heartbeats which of their objects are wrong, and replaces those links by verified copies. Hard links were rejected: they need one file system, and share a later overwrite.

**Cost.** One small call, and the disk space of those chunks. Files that are deleted before the leader has hashed their objects are still lost, so the manual still says to keep them until then.

**Tests.** `TestAdoptedChunkWithAWrongObjectSurvivesItsOldFile`.
