# Stale rule

## Problem

The initial design says that a gateway which cannot tell that its snapshot was the newest within W tells workers to refuse every version that they know to be replaced. Built that way, the simulator counted 20 avoidable failures in `f3-stale-gateways.yaml` and 46 in `chaos.yaml`, where none is allowed. The rule contradicts P1 and P6, because "cannot tell" is not "was not":

1. All schedulers are down for 45 minutes. Snapshot N stays the newest, so P1 covers it, but every gateway is stale.
2. A 28-minute query starts on N, marked stale.
3. The schedulers return, and a chunk is corrected.
4. The query reaches that chunk. All three workers hold it, and all three refuse.

There is a second, smaller window. A gateway counts from when it sent its last acknowledged report, so it goes stale up to two heartbeats before P1 stops covering it.

## Options

| option | result |
| --- | --- |
| Count these failures as unavoidable | changes the promise, not the system |
| Delay the refusal by a few heartbeats, and exempt versions replaced after the query started | a gateway that lags by 9m50s stays stale for that long after the outage, on a covered snapshot, and is still refused |
| Refuse a version only W after it was replaced | keeps P1, but a gateway cut off for hours serves each corrected-away version for W more |
| Refuse a replaced version once the worker knows that the query's *snapshot* was superseded more than W before the query started | chosen; the first three were not built |

The stale gateway sends its snapshot number and a horizon: the query's age, plus W, plus the attempt timeout for the request's transit (one cycle at first, which was too little: [chaos.md](chaos.md)). The worker samples when it applied each number, 32 times in W. It applies a number no earlier than its commit, so it errs only toward serving.

## What it costs

- In a quiet cluster no newer snapshot would exist, and an isolated gateway would get W more after the first correction. So a barrier that drops a silent gateway takes a number. Refusals then begin about W plus twenty heartbeats after the cut.
- A restarted worker has no samples, and serves replaced versions to a stale gateway for W after its start. Those answers are complete, from one snapshot, and marked stale.
