# A read without a first attempt crashed the gateway

- **Found by:** the history check, once it sent engine queries.
- **Symptom:** After a recovery, a read of a version without a listed replica ended the gateway with a panic.
- **Cause:** The router assumed that a new read has either failed or started an attempt. One that waits for the inventory of an absent worker has done neither.
- **Fix:** Such a read goes to the ordinary wait, and its first attempt starts in the background. Agreement now also counts the copies of absent workers, which it had ignored.
- **Test:** `TestVersionWithoutListedReplicasIsReadFromAbsentWorkers`.
