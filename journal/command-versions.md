# Command versions

## Problem

b376605 stops only at an unknown top-level field of a log entry. It skips an unknown operation kind, and a newer client's nested field passes through it into the log. A new scheduler would apply both, so mixed releases diverged without an error.

## Options

| option | why not |
| --- | --- |
| a top-level marker for each feature, as `records_deletions` was | one forgotten marker is a silent divergence, and it does nothing about an old leader that logs a new client's field |
| the leader removes newer fields before it proposes | the old leader cannot be taught to, and new followers would apply what it let through |
| stop at unknown nested fields too | logs of b376605 may already hold them, and would no longer replay |
| **a committed version, enforced in `Apply`** | chosen |

The schema states the first version of each field and operation kind. Below that version, `Apply` clears the field, which is exactly what the old binary sees. The entry that raises the version has a new top-level field, so an old scheduler stops there. Checkpoints carry the command version as their format version, and are filtered in the same way: an old scheduler keeps unknown fields of a worker's spec in its checkpoint, so loading one would otherwise differ from replaying its log. The reflection runs only until the upgrade ends.

A worker that registered before the raise has lost its site and feature level, so it registers again when it sees the version rise.

`records_deletions` stays in the log, because b376605's followers need it during a rolling upgrade. Its negotiation is gone.

## Inheritance: a counterexample to the design

The design lets a change inherit the removals of an aborted one whenever it replaces all its additions. The first implementation did so, and the simulator's property test found this:

1. Chunks 0:1 and 1:2 are visible.
2. A replaces 0:2 by one chunk 1:2. B corrects 1:2.
3. A is cancelled. B inherits, and deletes 0:1, which only the cancelled change asked for.

So inheritance also requires that the aborted change empties no key, or that the successor fills them. Otherwise the successor fails, with the reason.

## Version 5

The sections above describe what is now `migrate/frozen`. Version 4 had no committed version, and v0.4.0 ignores unknown nested fields, so no rule of `Apply` could change. Several bugs needed that.

| part | decision | why |
| --- | --- | --- |
| state | the catalog holds the version, and the rules that differ test it | a second frozen machine would be 8,000 lines |
| announcement | a new status field, `max_command_version`; `command_version` stays 4 | v0.4.0 compares digests only with peers of its own `command_version`, and this release would have sent its checkpoint to the decoder of v0.3.0 |
| raise | a command with only `command_version`, once both peers' latest polls announce it; a new cluster's `Initialize` carries it | v0.4.0 stops at that field |
| archive | the raise is a record, with an effect of its own | v0.4.0's `Replay` fails at an unknown effect that has no call. With a call, it would store a refusal and go on |
| backups | a record after the header; the format line stays 4 | v0.4.0 refuses an unknown record, and would skip a field of the header. With line 5, its `backup` command cannot read the new header: it would refuse to replace its own last file, and then stop protecting it |
| digest | from the raise on, it adds a sum of hashes of the stamps and flags | the sum is updated with each modification, and a loader computes it afresh, so it also reveals a difference from before the raise |

A fill from a backup of version 4 returns to that version, and the leader raises it again. Assignments still announce 4, because version 5 adds nothing to a worker's spec, and a higher number makes every worker register again.

New effects and operation kinds have numbers from 500, by which the replay test knows that the release lacks them. `e2e/command_version_test.go` runs the released binary against the log, the archive and a backup.
