# One upgrade rule, and no code for old programs

## Problem

v0.5.0 ran beside schedulers, workers, gateways and leaders of v0.3.0 and v0.4.0, in any order. A search found 108 lines in 90 files that named an earlier release. Eight known issues needed such a node, and two of them demanded opposite upgrade orders. Each new feature would have needed a branch for each mix.

## Options

| option | why not, or why |
| --- | --- |
| Keep mixed schedulers, and raise the version once all three announce it | The new core must lead on the old rules, so every change to it needs a gate. It had nine. |
| Stop the whole cluster | Volunteers cannot be stopped together, and queries would fail. |
| Workers, then the three schedulers together, then gateways | Chosen. Only workers and the file origin meet an older scheduler, and absent fields suffice for that. |

## What "convert nothing" permits

The core gets neither the leadership nor a stream until the state has the newest command version. Package `conversion` withheld the leadership already, for versions 1 to 3, and now proposes the raise too. A scheduler that waits writes only Raft's own entries, so v0.5.0 starts on the same directories again. Only `Apply` has version gates, for the replay of old logs.

A core that leads on the old state while it waits would have renewed leases, and would have needed every gate again. The cost of the choice: while the schedulers wait, nothing is published or repaired, and leases run down.

## Counting upgraded workers

The first idea was to count the feature levels in the replicated state. That fails for a cluster that is stopped and started upgraded: no scheduler has registered the new processes. So each scheduler also counts the workers that it refuses while it waits, by a request header. A timeout after which silent workers stop counting was rejected, because a partition would then convert the state. `--force-upgrade` is the input for workers that are gone.

Two thirds leaves a margin above the majorities that the watermark and the committee need.

## A refused worker

It serves its copies, but reports nothing. Left alone, up to a third of the fleet would die together after `repair_delay`.

- Draining every worker with an old stored level at the raise would move data in each stopped upgrade, before the workers register.
- A new liveness value would touch the planner, the snapshot and the gateways.
- Chosen: each refusal restarts the worker's `repair_delay`, and it stays suspect. After that delay it gets the voluntary drain that a leaving worker gets, which its first report undoes. This adds no replicated state. A worker that stops calling, or calls with an empty disk, dies as usual.

A new leader restarts the delay of each suspect worker with an old level. Frequent failovers can thus postpone the repair of one that has really stopped.

## Kept, against the review

- `conversion/trial.go` compares two schedulers' conversions of versions 1 to 3. Those replays can diverge among schedulers of one release, so it protects stored data.
- The second snapshot checksum and `proofs_required` are in the file that a gateway stores. Without them, each upgraded gateway would discard its snapshot.
- A gateway still reads a ZIP table whose holders state no matching CRC, because that statement has no proof.

## Evidence

The replay test has 1,340 logs of v0.5.0, each with a checkpoint, a backup and archive records, selected from 26,606 captured ones and 40,000 mutations. With those of v0.4.0 they apply all 40 effects and 37 operations. `e2e/rolling_upgrade_test.go` upgrades real processes of v0.5.0 under queries.

## What remains

- A recovery, as after a reboot of two schedulers, converts the archive without the wait for two thirds.
- A gateway of v0.3.0 has no lease. If it is left running against the manual, it serves its last snapshot for as long as workers keep those copies. Workers had refused it by a header that only that release sent.
- An old gateway learns of no correction, so it serves replaced rows until its lease ends, like one that is cut off.
