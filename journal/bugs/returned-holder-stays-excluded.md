# A long read never asked a returned holder again

- **Found by:** two independent testers (models), of the core and of the clients.
- **Symptom:** An engine query of 60 s was aborted when two holders restarted one after the other. A rows read failed beside a listed holder that had answered 404 before its repair.
- **Cause:** A refusal or a stall excluded a worker for the whole read, and agreement asked each operator once.
- **Fix:** Progress ends every exclusion but that for an invalid proof, and so does a snapshot that lists the worker again. Agreement asks a failed operator again after a further block, and once for each block if its worker is alive three heartbeat intervals later. An outvoted operator is not asked again.
- **Cost:** An engine that fails on a query may run it again, and the error then comes later.
- **Test:** `TestProgressEndsEveryExclusionButThatOfAForger`, `TestWaitingReadUsesAnExcludedWorkerThatIsListedAgain`, `TestEngineAnswerOutlastsOneFailureOfEachHolder`, `TestAgreementAsksAReturnedOperatorBeforeTheFirstBlock`.
