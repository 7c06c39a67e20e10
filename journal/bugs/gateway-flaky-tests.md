# Two tests of the gateway failed after a pause of the process

- **Found by:** a developer (a model), once each under CPU steal.
- **Symptom:** `TestAnswerThatIsReadyAfterTheDeadlineIsSent` failed, and `TestStalledWorkerGetsFewHandshakes` saw a fifth dial.
- **Cause:** Inferred, since neither log remains. A late listing had 1 s in all to be encoded and written. A connect that takes 500 ms is hedged by a second, which the test counted although it has no handshake.
- **Fix:** Answers that need no worker get 30 s. The test counts handshakes: with an immediate hedge, it failed 5 of 5 runs before, and none after.
- **Cost:** None.
- **Test:** `TestListingOutlastsAPauseAfterTheDeadline`.

`TestFaultyWorkersAreBypassedAndReported` also failed 2 of 8 runs under the race detector on a loaded machine. A forger that loses one hedge gets almost no reads for a minute, and so is not caught. The fake forgers hashed their whole copy for each read, and now keep its tree.
