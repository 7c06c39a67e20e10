# A recovery of 45 million replicas in two minutes

## Problem

A recovery at the size of `scenarios/dense.yaml` recorded 110,000 replicas a second, and never finished. At a fifth of that size, the leader's mutex took about 3 µs for each replica, nearly all in cache misses.

## Roofline

An entry is looked up three times: to check its fingerprint, to apply it, and to build its assignment entry. Each lookup follows four dependent pointers through 2 GB, and a miss costs 200 to 300 ns in a virtual machine without huge pages. A core can overlap about ten misses, which allows 0.3 µs an entry, or 15 s in all. The bytes are no limit: 1 GB of reports, and 100 MB of log.

Fixed costs come on top: three loads of the catalog in sequence, and a full transfer to every gateway. For 300 gateways that is 173 GB, or 46 s on three links of 10 Gbit/s.

## Changes

The rule is unchanged: every entry's fingerprint is checked, and every record is committed.

| change | effect |
| --- | --- |
| Lookups in batches of 128, with one short loop for each pointer. Go has no prefetch instruction, but independent loads overlap. | With the next two rows: 69 s at a load average of 82, against 53 s at 196, at a fifth of the size. |
| The fingerprint is computed without a string. | `strings.ToLower` alone had been 7% of the mutex's time. |
| A cycle is limited by its bytes, and IDs are stored as differences. | About 130,000 entries a cycle instead of 24,000. Each cycle is a round trip between schedulers, so at 100 ms the former 1,900 cycles alone took three minutes. Computed, not measured. |
| No routing snapshot (`routing-view.md`). Decoded pages are added while later ones are decoded. Placement rows are created, and the catalog is checked, on several cores. A version's charge is computed once for all its replicas. | A scheduler's restart at the full size: 4.8 s on an idle machine, against 11.1 s on six shared cores. Not timed apart. |

One run of `bench-control scenarios/dense.yaml` on an idle 32-core machine then took **115 s**: 7 s to load the archive, 3 s to seal it, 10 s for the founder and a follower to load the new state, 74 s of inventories, and 21 s of transfers. The leader peaked at 5.0 GB, against 3.1 GB in the steady state.

`scenarios/tenfold.yaml`, whose recovery had never finished either, took 159 s in one run. Its 1,000 gateways got 412 GB, which alone takes about 90 s there.

## What failed

**Checking each page on eight cores** gave no gain that I could measure. At a load average of 100, a recovery of 15 million replicas took 162 s, and I blamed the sixty joins of each cycle. That was wrong too: side by side at a load average of 250, 6 million took 128 s with the joins and 127 s without. The simpler form stayed, and neither was run on an idle machine against the other. A recovery is slow on a leader without a free core, because its work is serial.

**The benchmark created its workers after the schedulers had started.** Hashing 45 million copies took longer than the silence timeout, so two thirds became suspect. It now creates them first.

## What is left

- Inventories take 1.6 µs a replica, five times the roofline. Planning, the commit and `Apply` of a cycle run in sequence.
- A waiting worker repeats its page with each heartbeat. Decoding those took over a quarter of the leader's CPU time, outside the mutex.
- A running gateway already has the digests, which are 64 of the 82 bytes a chunk. A transfer without them would need a change of the protocol.
- With 5,000 workers and 400 crashes an hour, one recovery ended 45 s after its inventories, at `repair_delay`. That fits the rule's wait for a chunk whose three holders had all crashed.
