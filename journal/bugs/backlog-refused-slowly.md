# A backlog's refusals took 20 seconds

- **Found by:** a developer (a model), who measured the refusals of a mild excess.
- **Symptom:** In virtual time at 120% of the capacity, a query got `gateway_overloaded` after up to 20 s, with a queue timeout of 15 s.
- **Cause:** The detection of the overload refuses 5 s of backlog at once. What exceeded the burst of prompt refusals waited for the tenfold lower rate of delayed ones, although prompt tokens stayed unused.
- **Fix:** Delayed refusals wait in arrival order, and take a token of either kind. The longest wait is 7 s.
- **Cost:** The first delayed refusal polls every 2 ms. The total rate is unchanged.
- **Test:** `TestBacklogIsRefusedAtTheFullRate`.
