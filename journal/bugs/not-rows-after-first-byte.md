# `/rows` over mixed formats aborted, and `HEAD` answered 200

**Found by** an independent tester (a model) of the gateways.

**Symptom.** The answer broke off at the first chunk without rows, instead of giving `not_rows`.

**Cause.** The format was checked when each chunk was opened.

**Fix.** All are checked before the response starts.

**Cost.** None.

**Tests.** `TestRowsOfAnotherFormatAreRefusedBeforeAnyData`.
