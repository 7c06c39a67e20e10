# Each wait of a scan for memory had its own timeout

- **Symptom:** A client with 60 unread scans waited over 20 s for its next one, without `too_many_queries`. The stated limit is 15 s.
- **Cause:** A scan reserves memory for its footer, for each row group and for its merge. Each reservation waited up to 15 s, after up to 15 s in the admission queue. A client's unread scans free memory in small steps, as they time out themselves, and each step restarted the timer.
- **Fix:** The time in the queue and all waits for memory share one timeout, which only a write to the client restarts.
- **Cost:** A selective scan that sends nothing is refused once its waits add up to 15 s, even if each is short.
- **Not reproduced on a gateway.** With 120 to 250 unread scans of Parquet, sent in sequence, at once or 100 ms apart, every scan was answered or refused within 16 s before the fix. Probably one that timed out always freed enough for the next. In virtual time, two releases 14 s apart gave a wait of 28 s.
- **Test:** `TestWaitsForMemoryShareOneTimeout`.
