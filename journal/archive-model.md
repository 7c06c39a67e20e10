# Model of the archive and its fence

## Problem

The recovery from the archive had only an argument on paper. Its failure would lose acknowledged changes, so it was model-checked before it was built.

## Options

1. Extend `recoverymodel`. It needs 1.0 million states for two terms and one disk fault, and its large budgets take 30 minutes. A store, two recoveries and workers would multiply that. Not tried.
2. Treat each Raft history as one process, and let a recovery start in any state. Chosen: safety then cannot depend on the trigger, so the trigger may be a heuristic.

`archivemodel` has two models, because segments need no time and the fence needs no records.

| model | bounds | states |
| --- | --- | --- |
| segments | 5 slots, 2 recoveries, 1 timeout or reverted machine | 1,798,853 |
| fence | 3 workers, every roster, a timeout of 2 ticks | 424,530 |

Twenty omitted parts each have a counterexample.

## Findings

- **"A write counts if its predecessor still exists" is unsafe.** The predecessor can be a seal, which is never collected. A delayed seal then fills the collected slot after it, and its history lacks a visible change. The counterexample was first suspected while the writer was designed, and the model confirms it. "No later segment is listed" suffices. With it, neither the predecessor's check nor keeping seals is needed (6,367,863 states with both omitted; the test uses 4 slots).
- **"A majority of the workers" needs a denominator that both sides know.** Placement is not archived, so empty schedulers had none. The catalog now has a roster. A leader must count both the archived roster and an unarchived one, and may have only one update unarchived.
- **The majority alone does not fence.** A worker's last report to the former leader stays recent for a while, so the recovery also waits for that timeout.
- A read of the head counts from its start, and not from its answer.
- A leader needs only half of the roster, since half intersects every majority. Two workers with one failed thus keep repairing during an outage of the archive.

## Wrong guesses

One run had 6.9 million states. I took it for the fence model and reduced that twice, from 2.7 to 0.4 million. It was the segments model with collected seals.

## Not modelled

Founders, nominees and the switch of a data directory; a listing that is not atomic; reports that are delayed in the network for longer than the fence's timeout.
