# Small requests exhausted a scheduler's memory

**Found by** two independent testers (models), of the guards and of the schedulers.

**Symptom.** 48 compressed reports of 4 kB from one worker crashed each scheduler under a limit of 3 GiB. So did a publisher's request of 58 kB.

**Cause.** The limits counted calls and encoded bytes. Two bytes decode to a struct of up to 200, and lists were checked only after decoding. Stalled requests and unread responses were not counted either.

**Fix.** `messageReader` receives each message before Connect does. It reserves memory as bytes arrive and decompress, and then for the elements, which it counts in the binary or JSON encoding. The budget has a limit for each name, operator and role. The first 64 KiB of a message are never refused, so an exhausted budget silences no healthy worker. A custom codec was not enough: Connect buffers and decompresses before it calls one, in pooled buffers of up to 8 MiB. Anonymous joins share 4,096 slots.

**Cost.** One more copy of each request, and a second decompression of a compressed one. A batch has at most 250,000 changes.

**Tests.** `TestElementsAreCountedBeforeDecoding`, `TestStalledRequestsHoldBoundedMemory`, `TestMemoryBudgetBoundsOperatorsAndRoles`, `TestLargestImportFitsInMemoryLimit`.
