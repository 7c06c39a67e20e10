# A repetition after an in-place restore undid a later move or change of format

**Found by** a developer (a model), in the code. It was shown in unit tests only.

**Symptom.** A discarded import or put was repeated after a later change had given its bytes another URL or format. It restored the former one.

**Cause.** `isOutdatedRepetition` exempted every version with the current bytes, and the restore kept no URL or format of the versions that were current.

**Fix.** The restore keeps them, and such a repetition is dated by the first run of its URL and format, or else by its discarded beginning.

**Tests.** `TestDiscardedChangeKeepsALaterURLOrFormatOfItsBytes`, `TestDiscardedUploadBeginningKeepsALaterImportOfItsBytes`.
