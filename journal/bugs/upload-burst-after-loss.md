# Uploads exceeded the budget after a packet loss

- **Found by:** an independent tester (a model) of the workers.
- **Symptom:** After 1.3 s of loss, two budgets left within 0.8 s.
- **Cause:** Bytes counted as sent when granted, but waited in the send buffer.
- **Fix:** They stay outstanding until TCP has their acknowledgement, or the connection is reset after 10 s. Only Linux reports the send queue.
- **Cost:** By calculation, uploads at the budget lose one round trip in each cycle: 15% at 180 ms.
- **Test:** `TestUndeliveredUploadKeepsItsBudget`, `TestUploadIsOutstandingWhileInTheSendBuffer`.
