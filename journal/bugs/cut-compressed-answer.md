# A cut compressed answer was empty and counted as complete

**Found by** an independent tester (a model) of the clients.

**Symptom.** If a remote gateway died after the header of a zstd answer, `chunksched query` printed nothing and exited 0. 30 kills gave 46 such answers. The history check missed it, because loopback clients get no compression.

**Cause.** At the start of a frame, the zstd decoder turns a broken source into `io.EOF`. Behind a proxy that hides an abort, a plain answer that was cut between two rows looked complete too.

**Fix.** An answer ends only on positive evidence. The decoder's end counts only after a whole frame and the body's regular end. The client also requests an end marker for rows of unknown length, and requires it if the gateway announces it, so both work with earlier releases.

**Cost.** One more small write for each streamed answer.

**Tests.** `TestAnswerCutAtAnyOffsetIsIncomplete`, `TestRowsOfUnknownLengthEndWithTheRequestedMarker`, `TestKilledGatewayLeavesNoPartialCompressedAnswerComplete`.
