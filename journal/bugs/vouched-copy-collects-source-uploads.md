# A copy with vouched disks could collect its source's uploads

**Found by** a developer (a model) who read the code.

**Symptom.** Copied data directories with their own `--archive`, started by `vouch`, kept the source's uploads as their own. Their `origin gc` could delete the source's objects without `--force`.

**Cause.** Only a recovery marked uploads as inherited, and a vouch needs none.

**Fix.** From command version 5 on, a move of the archive that leaves no pointer marks them too. A copy never leaves one. At first that included a store that had only got another URL, which `TestOriginGCContinuesAfterARefusedObject` showed; a store whose last segment these schedulers have appended is now exempt.

**Cost.** After a move away from a lost archive, `origin gc` needs `--force` for the earlier uploads.

**Test.** `TestCopyWithVouchedDisksKeepsItsSourcesUploads`.
