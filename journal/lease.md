# The gateway's lease

## Problem

In `43b8777`, a gateway without schedulers answered with status 200 for ever, and `/readyz` stayed 200 unless workers showed that it alone was cut off. Only a header said that the rows might have been replaced long ago. curl, DuckDB and load balancers do not read that header.

Three mechanisms narrowed this: polls of seven workers for their contact with the schedulers, signed proofs of a missed change that workers relayed, and workers that refused replaced versions by stored commit ages. All three inferred whether the schedulers were running. To a gateway whose workers are cut off too, "the schedulers are down" and "they run elsewhere" are the same input, so it served old rows in the second case (row 16 of the known issues of 43b8777), or refused unchanged ones (row 33).

## Options

| option | result |
| --- | --- |
| another inference | rejected by reasoning: the two histories stay identical |
| always refuse after `grace_window` | no way to read through a long outage, which earlier releases offered |
| refuse unless the query or the gateway opts out | chosen: the caller supplies the missing fact, whether old data is better than none |

`freshness.go` already was a correct lease: an acknowledged report proves that the snapshot was the newest after the report was *sent*. The change only acts on it, and deletes the rest: one RPC, one worker endpoint, three headers, and the refusals in `worker.json`.

## Decisions

- **`--serve-stale` keeps `/readyz` at 200.** Otherwise a load balancer would remove exactly the gateways that were told to continue.
- **Listed URLs repeat `allow_stale=true`.** DuckDB takes them as they are, so a stale listing would otherwise name only URLs that fail.
- **Package `client` sends `allow_stale` only after a refusal.** Gateways of `43b8777` reject unknown parameters, so sending it always would break `--allow-stale` during an upgrade. It costs a round trip while a gateway is stale.
- **`Pin` fails, and `PinAllowingStale` is new.** A custom gateway that never called `IsStale` becomes safe when it is recompiled.

## Costs

- Plain clients fail after ten minutes without a majority of the schedulers.
- An isolated gateway becomes unready after `grace_window`, and no longer after about 9 s.
- A gateway that is too short of CPU time to read its control stream for `grace_window` refuses queries. Two [saturated runs](queue-timeout.md) showed that, with a window of 3 s.

## Checks

The load of `sim`, `bench` and `e2e/audit` opts out, so a failed query during an outage of the schedulers still counts against the system. The audit's rule became stricter: any `stale_snapshot` for such a query is a violation.

| where | check of P13 | planted fault |
| --- | --- | --- |
| `sim` | at each sampled query, the lease against the true time of the next commit | heartbeats that confirm a frozen snapshot |
| `bench` | a poll of each gateway without `allow_stale` | a late answer in the checker's history |
| `e2e/audit` | a second query without it after each rows query | the same, in the recorded history |
