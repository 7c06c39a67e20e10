# `--timeout` and SIGTERM were ignored while a pipe was read

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** With a stalled producer, `--timeout 2s` had no effect after 15 s.

**Cause.** The input was read before the timeout started, without a context.

**Fix.** The read runs within the timeout, and is abandoned when the context ends.

**Cost.** The timeout includes the producer's time.

**Tests.** `TestTimeoutEndsTheReadOfStandardInput`.
