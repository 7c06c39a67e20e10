# Slow readers of a large row crashed a gateway

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** About 70 unread answers of a 15 MB row exhausted 2 GB.
- **Cause:** Each query buffered a whole row, and admission counted only queries. Engine bodies and withheld row ends had the same flaw.
- **Fix:** All three reserve from one budget before they grow. The same load now peaks at 275 MiB.
- **Cost:** One address reads at most 11 rows of over 8 MiB at once.
- **Test:** `TestUnreadLargeRowsAreLimited`.
