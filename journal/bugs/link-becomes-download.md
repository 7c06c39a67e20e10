# A replica that was charged as a link was ordered as a download

**Found by** an independent tester (a model) of the worker.

**Symptom.** A holder restarted during an import of the same bytes from another URL. It downloaded a second file, was assigned more than its capacity, and was reported as faulty.

**Cause.** The leader's hash made the object `ObjectVerified`, which is also the state of an object that nobody has read. The next order therefore demanded a download, which 046b995 did not charge. The simulator's check of P7 counted all equal contents once.

**Fix.** A version with a link record needs no download, because its object was verified or due for a check when the link was assigned. The simulator counts two files once only if they share an inode, and an order only if it allows a link.

**Cost.** None.

**Tests.** `TestLinkIsNotOrderedAsADownloadAfterTheObjectIsHashed`, `TestP7DiscountsOnlyHardLinks`.
