# Roots, quarantine and mandatory proofs

**Problem.** A gateway can verify a read only against a root that no worker chose alone. A worker that fails verification must stop counting toward floors, and each such verdict copies about 150 GB, so a false one must be hard to cause.

**Roots.** Votes travel in the report that confirms the copy, and the root is committed in the cycle that publishes: no added commit. A pending version is decided only when its whole floor has reported, which costs nothing and lets a third holder contradict two that collude. Without a second operator there is nothing to wait for, so the leader hashes the object at once. Hashing every stored version at an upgrade would read 100 TB, or nine days at 125 MB/s; holders therefore get 30 repair delays first.

**Who may convict.**

| option | why not |
| --- | --- |
| One gateway's report | A gateway with bad memory would quarantine the fleet. |
| A quorum of workers | One operator can run many. |
| Only the leader's audit | A worker sees the caller's certificate, and can be honest to schedulers alone. |

So any report starts an audit, and two gateways suffice without one, up to a third of the fleet. Under constant false accusation, an honest worker had about 8 audits in five minutes. A selective liar passes the audit that releases it; the fourfold backoff, which is in the state, bounds its share of time outside quarantine. An audit samples 32 copies instead of reading 150 GB: gateways verify every byte anyway, so it only has to predict whether the copies are useful. A worker without provable copies passes, or it could never return.

**Mandatory proofs.** A deadline alone would fail every read of a fleet that has not upgraded. Waiting for all lets one worker block the switch. The rule counts listed bytes, which a worker cannot claim without storing them, and replaces the stragglers' copies before the switch.

**Snapshot.** Adding the new fields to the checksum would make every old gateway resynchronize for ever. They have a second checksum, which old nodes ignore. A snapshot that came from an old scheduler fails it once, and the existing resynchronization then fetches all fields. A chunk grew by 72 bytes in memory, 65 in a full snapshot and 70 in a delta.

**What failed.** Keeping a pending version's finished check, to remember refusals, left it unreviewed when its root was requested later. The seeded property test found the stalled change.

## What the independent review changed

- **The backoff stopped small fleets.** Every quarantine quadrupled the next, disk errors included. With three operators and one disk that hangs for 80 s twice an hour, edits took 58 min at the median, and 85 of 239 never finished. A disk error now has no backoff, and no backoff applies while the fleet has no operator or space to spare. The same run: median 2.0 s, worst 72 s, none unfinished. With four operators, 272 violations of P11 became none.
- **A linked version's object was never read.** An import with a mistyped URL became visible from hard links, and `origin gc` would then have deleted the only object. Now the schedulers check any addition whose bytes a former version has, and workers link no other pending version.
- **Object checks made the leader's access to the origin a single point of failure.** Running the checks on followers would not have helped uploads, and a blind transfer of leadership would flap in every outage. So after a failure the leader asks each follower to repeat the access, and transfers leadership only to one that succeeds.
- **The same held for its path to the workers.** A leader that could not dial kept every restarted worker out. A peer now repeats a failed probe or audit, and its success counts. Here leadership stays, or a worker could move it at will by refusing the leader alone. It moves only if the leader can dial neither peer.
  The regression test then still failed: as a follower, that scheduler relayed heartbeats but forwarded no report, so its workers stayed and were declared dead. A follower now releases its nodes once forwarding has failed for three heartbeats.
- **A scheduler with wrong S3 credentials gave its workers useless URLs**, for ever. The test of the leadership transfer failed whenever its one worker had chosen that scheduler. A worker now asks the next scheduler once the origin refuses a fresh signature.
