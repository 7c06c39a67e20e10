# Second independent review of the promises

The reviewer wrote none of the product. The review found seven faults that break a promise or lose data. All came from
reading the code, from trying single partial failures by hand, or from new simulator scenarios; the recorded runs found none.

## Method

[`e2e/review`](../e2e/review/main.go) uses only the binary, HTTP and files. A run has 3 schedulers, 3 gateways, a file origin,
and 12 workers of 6 operators in 3 sites, with 160 MB and 4 MB/s each. The cycle is 0.5 s, the retention 20 s.

- Five publishers append, edit, rewrite, merge, revert, submit bursts and delete a dataset. A quarter of the puts have a first attempt with a timeout
  under 0.5 s. `origin gc --older-than 2s` runs twice a second, and one publisher times its reverts and repeated puts to the collection.
- 48 readers send up to 300 requests/s (200 on separate machines) for rows, listings, and bytes by listings up to a grace window old.
- Faults run in seven concurrent sequences. The four workers of two operators are killed (also with a partial file), paused, and refused by the origin;
  get an empty, old, vanished, hung or failing disk, or corrupt copies or trees; and forge answers in nine ways, to gateways and peers. Schedulers are killed
  (also one while another is down), paused, and get an empty, old or hung disk. Gateways and the origin are killed or paused.
- Each chunk thus keeps a healthy replica, so a failed read is a violation unless its own gateway has a fault, or a restore discarded its URL.

| promise | check |
| --- | --- |
| P1 | Listed URLs stay readable for the grace window. A listed file outlasts `max_query_duration`. |
| P2 | Each listing equals the model at its snapshot. Snapshots never decrease. Changes appear in order. |
| P3 | Three operators have a file with the right hash when a version is listed (within 2 s). |
| P4, P8 | The final history has exactly the acknowledged changes since the last restore, at their snapshots. |
| P5 | Bytes through each worker's download proxy, over 5 s. Uploads and single cycles are not checked. |
| P6, P10 | Every body equals the model, or is a prefix with a visible abort. Gaps and absences are true. Answers are marked proven. |
| P7 | Complete and partial files, five times a second. |
| P9 | All checks, with empty and old disks, and stepped clocks. |
| P11 | Each change is served in 60 s. After 60 s without faults, floors are met and obsolete copies are gone. |
| docs | Old answers are marked stale. The origin keeps every visible object. No process exits. An upgrade ends with every root. |

`TestEveryCheckDetectsAMutation` makes each check fail. A build without verification, and with a fifth of the retention, gave
1,148 wrong answers, 248 failed reads and 7,266 observations of early deletions.

**Separate machines** were 11 virtual machines, with round trips of 80, 150 and 200 ms, and three runs at once. On top of the faults above came
power losses: of a worker machine in mid-patch, of a scheduler and gateway, of the origin, of all workers, and of all schedulers and gateways. A site was cut off
for 22 s, and six clocks were stepped by 5 hours. Failed reads are excused while all workers are down, and at the gateway that is cut off.

## Findings

| | at | fault | after the fix |
| --- | --- | --- | --- |
| 1 | 53a4a63 | An import of the same bytes under a mistyped URL became visible by hard links, unchecked. That left the only real object to `origin gc`. | fails, as does a revert to a deleted object |
| 2 | 76255e3 | P11: a leader whose `fdatasync` took 1.4 s stayed leader, and a 2 kB put failed after 45 s. | leadership moves; 14 s |
| 3 | 76255e3 | P11: when the origin refused only the leader, a patched change waited without limit. | 1 s |
| 4 | 76255e3 | P5: when the origin's delay fell from 300 ms to 0, a worker received 1.9 budgets in one cycle. | 1.000 |
| 5 | 76255e3 | P11: the drain of a running worker with a hung or vanished disk did not end. | drained |
| 6 | 76255e3 | P11: the quarantine backoff kept out recovered workers that a floor needed. Disk stalls of 80 s delayed edits by up to 5.6 h (`recurring-disk-stalls.yaml`, `four-operators.yaml`). | at most 72 s |
| 7 | be46490 | P11: a leader that could not open connections kept every restarted worker unreachable. | 1 s |

Faults 2, 3 and 7 are one kind: work that only the leader does, and whose failure does not end its leadership.

Smaller findings, at 76255e3:

- With a leader transfer every 3 s and `repair_delay=15s`, a killed worker was dead after 45 to 60 s, also at 09377f2.
- `chunk import` replaced live rows by a blank line, or by a Parquet file without rows. Decimal and floating-point key columns were not checked. Both are fixed.
- `restore` accepts a backup whose objects were collected, without a warning; the chunks are unavailable until they are put again.
  Objects uploaded after a restored backup are never collected.
- After a restore, workers log that another process has registered under their name.
- On disks that are 86% full, with broken disks, reverts of 120 chunks took up to 1.3 h (`reverts-on-full-disks.yaml`).

Tried by hand without a finding: empty, compressed, truncated and mistaken files; gaps; long listings; cache headers; aborted answers; an isolated gateway;
SIGTERM; a hung, full or failing scheduler disk; a damaged log; a third of the workers getting 403, 404, wrong bytes or no answer from the origin;
missing and wrong patches; the change feed across a deleted dataset; and 1,440 queries of unusual JSON Lines files (CRLF, byte order marks, blank lines,
200 kB rows, nested and repeated keys), which gave the same rows before and after an upgrade. `bench` kept every promise on `forged-repairs.yaml`.

Not reviewed: S3, the dashboard, the alert rules, the HTML report, gateway overload, and workers that lie on the control stream. See the [third review](promise-review-3.md).

## Changed tests

Every changed or removed test function since b376605 was compared. No existing scenario file changed. These became easier:

- The checker of P5 counts only transfers wholly inside a window, and the worker core's harness looks one round trip ahead. Neither could see finding 4.
- The five largest recovery models check the rule without marks. The models with marks are smaller.
- The tests of the former admission gate and of the router's pacing went with those mechanisms. The flood test allows 20 of 2,500 queries not to be admitted,
  and a returning worker no longer has to be retried at once.
- The large migration test has a floor of 2 instead of 1, and a simulated revert may take 4 s instead of 2.
- The simulator also excuses a short query for a measured outage of all its replicas.
- No test or rule keeps workers that join together, without site labels, from getting all replicas of a correction.
- The checker exempted every partitioned worker from repair. It now exempts only those that keep contact.

## Runs

| commit | where | seeds | reads | changes | violations |
| --- | --- | --- | --- | --- | --- |
| 76255e3 | one machine, up to 90% busy with other work | 7101, 7102 (restores), 7103 (upgrade) | 188,561 | 1,666 | 0 |
| 47b0f0a | the same, load not measured | 7104 (upgrade in reverse order, restores) | 69,243 | 482 | 0 |
| ef9c32f | separate machines, at most 45% busy | 7211, 7212 (restores), 7213 (upgrade) | 116,864 | 639 | 0, see a |
| 7a9d1e2 | one machine, about 50% busy | 7105, 7106 (restores) | 160,599 | 1,405 | see b |
| ff72939 | one machine, about 50 to 70% busy | 7105, 7108 (restores), 7109 (upgrade) | 229,357 | 1,737 | see c |
| 09377f2 | one machine, at most 53% busy | 7105, 7112 (restores), 7113 (upgrade), 7114 (upgrade in reverse order, restores) | 326,387 | 3,003 | 0 |
| 09377f2 | separate machines, at most 42% busy | 7221, 7222 (restores), 7223 (upgrade) | 114,659 | 685 | 0 |
| 932802a | one machine, 30 to 71% busy | 7115, 7116 (restores), 7117 (upgrade), 7118 | 166,520 | 1,336 | 0 |
| 932802a | separate machines, at most 39% busy | 7231, 7232 (restores), 7233 (upgrade) | 79,355 | 405 | 0 |

Loads are those before the faults. Faults lasted 180 to 240 s, but at 932802a only 100 s on one machine, which left its upgrade without other faults, and 150 s on separate ones,
without the power loss of a single scheduler. The longest change took 35 s. The reproductions of all seven findings, and the four scenario files, passed at 09377f2.

The checker raised three alarms that were faults of the test:

- a. 648 failed reads. The machines' start times differed by a second, and their clocks by 45 ms, so reads just after a gateway's stop seemed to precede it.
  Also, the partition overlapped planned scheduler faults, which left no quorum for 14 s; a gateway that had just started or reconnected then gave
  the documented errors. The same record was checked again with the times aligned and those two periods described.
- b. P3 for one version. A vanishing disk removed the third copy before the watcher saw it; the worker's log names the copy. Removed copies now stay observable for 2 s.
- c. A paused scheduler exited. The machine sends SIGHUP to a stopped process when the shell that started it ends, which `sleep` reproduced.
