# Gateways that reached one worker made healthy ones dead

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** Two gateways without routes to 23 of 24 workers kept 3 of them dead.
- **Cause:** Any one reached worker counted as proof of a working network, and the gateway searched until it found one.
- **Fix:** A gateway reports a worker only while it reaches at least half of a fixed random sample of nine live workers.
- **Cost:** Up to nine probes for each heartbeat while a worker is unreachable, and the first report can come one heartbeat later.
- **Test:** `TestGatewayReportsUnreachableWorkersOnlyIfItReachesMost`.
