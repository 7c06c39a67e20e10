# One worker forged engine answers

- **Found by:** a review by a model; an independent tester (a model) reproduced it.
- **Symptom:** With one false engine, 63 to 78 of 200 default queries were wrong, and the worker was never named.
- **Cause:** Agreement was optional, and a lost vote was not reported.
- **Fix:** Agreement is the default, and `no_agreement` says how to opt out. Gateways report outvoted workers, and `status` names them. As the default, agreement also uses repaired replicas, restarts until the caller has a byte, and reports overload as overload.
- **Cost:** Each engine query runs twice, or three times if it takes over 6 s. Output arrives in blocks of 32 KiB. Nondeterministic engines must opt out.
- **Test:** `TestForgingEngineIsOutvotedAndReportedByDefault`, `TestOutvotedWorkerIsNamedButNotQuarantined`, `TestOneBadEngineNeitherFailsNorForgesAnAgreedAnswer`.
