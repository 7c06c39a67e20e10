# A buffered engine answer lost its memory reservation

- **Found by:** an independent tester (a model) of the fixes to the router.
- **Symptom:** None was observed. The code allowed buffered answers to exceed the gateway's 128 MiB.
- **Cause:** The buffer shared a field with the bytes of a backup that had won. Reading those released the reservation.
- **Fix:** The buffer has its own field.
- **Cost:** None.
- **Test:** `TestBufferStaysReservedAfterABackupHasWon`.
