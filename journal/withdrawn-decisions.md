# Withdrawing a decision

## Problem

A recovery publishes every change whose decision is archived, so a decided change could neither fail nor be cancelled. That assumed that it always regains a lost floor. Two histories contradict it:

1. It loses its copies and its object before its publication. It then stays pending for ever, and so do its keys and the deletion of its dataset. Only uploading the same bytes again ended that, which a publisher who has lost them cannot do.
2. It loses one replica in a full fleet, and the planner suspends it, which releases the others. A recovery then publishes it without a holder.

## Options

| option | outcome |
| --- | --- |
| Never suspend a decided change | Fixes only the second, and a change that cannot finish keeps its space from all others. |
| Let it fail once its object is known to be wrong | A recovery without that record publishes a change that has failed. It also leaves every other cause: too few operators, no space, or an origin whose refusals prove nothing. |
| Publish it below its floor | Breaks P3. |
| Make a recovery wait for a decided change's floor | The lost history may have served it, so its predecessor would return. |
| Withdraw the decision, through the archive | Chosen. |

None of the rejected options was built.

## Rule

The leader withdraws the decision of any change that has lost a floor. From that record on, neither a leader nor a recovery publishes it. It still counts as decided, and keeps its replicas, because the archive may have only the decision. The commit that reports the withdrawal as archived reopens it. It is then an ordinary pending change, so failure, cancellation, supersession and suspension need no case for it.

A publication cannot precede the withdrawal in the log, since the change would have ended. One that follows needs a new archived decision. So no recovery undoes a publication.

There is no timeout before the withdrawal. It costs two more writes to the archive, of which the first overlaps the replacement's download. A holder must fail within the one write between decision and publication, so that is rare outside an outage of the archive.

With [generations](snapshot-numbers.md), a withdrawal also waits for the committee's reports, and a silent holder can cause one.

## What remains

If the archive stores a decision and then becomes unavailable, all holders lose their copies, and the schedulers lose their disks, the recovery publishes the change, and repairs it from the origin. It cannot tell that history from one that served the change.
