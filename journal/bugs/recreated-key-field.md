# A deleted dataset's version was validated by its successor's key field

**Found by** a developer (a model).

**Symptom.** A dataset was re-created with another key field. A retained version of the deleted one that lost its holders was not repaired, and its URL gave 503.

**Cause.** The new dataset reuses the record of the deleted one. Download orders, audits and object checks took the key field from that record.

**Fix.** From command version 3 on, a re-creation with another key field records the former one and the last version ID. All three use `Version.GetKeyField`.

**Cost.** Checkpoints and backups keep one `FormerKeyField` for each such re-creation.

**Remainder.** Earlier command versions did not store the former key field, so it is unknown for a re-creation before the upgrade: `TestRepairIgnoresAKeyFieldThatChangedBeforeTheUpgrade`, which is expected to fail.

**Test.** `TestRepairOfADeletedDatasetIgnoresTheNewKeyField`.
