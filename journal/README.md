# Journal

Each file records one decision: the problem, the options with their numbers, and the wrong guesses. It describes the code of its time; [docs/](../docs) describes the present. Entries name releases by commit, which the [changelog](../CHANGELOG.md) maps to versions.

[tests-of-v0.6.0](tests-of-v0.6.0.md) and [tests-of-v0.5.0](tests-of-v0.5.0.md) list the tests that those releases changed. [known-issues-of-v0.5.0](known-issues-of-v0.5.0.md) says what was tried for each open bug of v0.5.0.

[bugs/](bugs) has one note for each bug, named after its symptom: search it with `grep -ril WORD journal/bugs`. [patches/](patches) has designs that were built and rejected, and the switches of experiments.

## Changes and the catalog

- [preconditions](preconditions.md): each key has a stamp and each request a base, in place of inferring the order of reruns.
- [publisher-api](publisher-api.md): the client sends the base, and the leader resolves a request into effects.
- [reruns](reruns.md): the state remembered replaced contents. Preconditions replaced that.
- [withdrawn-decisions](withdrawn-decisions.md): a decided change that loses a floor is reopened through the archive.
- [history-and-gc](history-and-gc.md): a revert compares ranges and hashes, and an upload's name has a random token.
- [restore-as-changes](restore-as-changes.md): a restore is one ordinary change of the keys that differ.
- [import](import.md): an import keeps eight batches in flight, and a publisher's pending changes are limited.
- [migration](migration.md): one migration mode adopts workers' files, in place of three pauses.
- [tables](tables.md): a chunk of several tables is one uncompressed ZIP file.
- [parquet-schemas](parquet-schemas.md): a Parquet chunk must match the chunks that it replaces or adjoins.
- [put-latency](put-latency.md): `chunk put` overlaps its first requests, and does not wait for the archive before an upload.
- [holder-checks](holder-checks.md): holders confirm a part's SHA-256 state and row counts, so schedulers read no data.
- [small-changes](small-changes.md): a small append's phases on three continents, and the waits that were removed.
- [small-changes-under-load](small-changes-under-load.md): where a loaded append waited; partial cycles, overlapping archive writes, and Raft's pacing.
- [part-download-phases](part-download-phases.md): a part's download by site, and the receive window that doubled it.
- [writers](writers.md): the order of a writer's calls, its failures and restarts, and the tiers of compaction.
- [null-columns](null-columns.md): why the publisher's client gives a column of nulls its type.

## Visibility, retention and staleness

- [confirmation-rule](confirmation-rule.md): workers repeat each replica's difference from the assignment until it is resolved.
- [retention-rule](retention-rule.md): a delete needs the leader's monotonic clock, the watermark and the floor.
- [timers-across-leaders](timers-across-leaders.md): barriers carry nodes' silence, so a failover restarts no timeout.
- [event-driven-cycles](event-driven-cycles.md): submissions and completing reports start a cycle at once.
- [lease](lease.md): a gateway without schedulers refuses queries, unless the query or the gateway opts out.
- [stale-rule](stale-rule.md): workers refused replaced versions to stale gateways. The lease replaced that.
- [gateway-isolation](gateway-isolation.md): a gateway polled workers to detect its isolation, until the lease. A remote hedge waits 100 ms.

## Consensus, the archive and recovery

- [consensus-store](consensus-store.md): hashicorp/raft on Bolt, with commit notices and timeouts from the heartbeat interval.
- [storage-library-faults](storage-library-faults.md): three mismatches with Raft and Bolt are corrected around those libraries.
- [scheduler-recovery](scheduler-recovery.md): a restarted scheduler refuses Raft connections until it has its peers' term.
- [scheduler-partial-failures](scheduler-partial-failures.md): a disk has failed once it is far slower than its peers'.
- [scheduler-addresses](scheduler-addresses.md): nodes learn the schedulers' addresses from announcements, and clients race probes.
- [scheduler-shell](scheduler-shell.md): followers relay API messages, and only a worker's newest report is delivered.
- [archive](archive.md): the leader writes the catalog's records to the object store, and a listing shows whether a write counts.
- [archive-model](archive-model.md): the archive was model-checked first, with a recovery that may start in any state.
- [recovery-from-the-archive](recovery-from-the-archive.md): a recovery seals the archive, and starts a new Raft history.
- [witness-committee](witness-committee.md): a committee of workers confirms a leader while the archive is down.
- [inventories](inventories.md): a recovery looks up inventories in batches, which records 45 million replicas in two minutes.
- [generations](generations.md): the rules of generations and positions, their model, and why a publication needs its own commit.
- [snapshot-numbers](snapshot-numbers.md): generations in the product, what sparse numbers broke, and the cost of publishing in order.
- [positions](positions.md): one rule for lost history in the product, what it could not replace, and the faults that remain.
- [cluster-identity](cluster-identity.md): a cluster is its CA and its copy ID.

## Scheduler state and upgrades

- [structure](structure.md): the scheduler is split into packages by job, and each word has one meaning.
- [catalog-and-placement](catalog-and-placement.md): what no inventory can rebuild is a package of its own, changed only by effects.
- [compact-state](compact-state.md): a version is one compact row, and checkpoints are pages that decode in parallel.
- [routing-view](routing-view.md): full snapshots come from the current state and an undo log, without a second copy.
- [control-plane](control-plane.md): a protocol driver measures real schedulers under 20,000 emulated nodes.
- [distributed-load](distributed-load.md): each load process checks its own answers, and reports only counts.
- [command-versions](command-versions.md): a committed version, enforced in `Apply`, keeps mixed releases from diverging.
- [conversion](conversion.md): the old state machine is frozen, and every member converts at one log entry.
- [upgrade-rule](upgrade-rule.md): one upgrade order, the wait for two thirds of the workers, and the drain of a refused worker.

## Planner

- [planner](planner.md): the planner is level-triggered, and derives each decision from the committed state.
- [planner-comparison](planner-comparison.md): two hash planners are kept as the simulator's baselines.
- [finish-time](finish-time.md): a destination is chosen by one cost, in seconds.
- [planner-worst-cases](planner-worst-cases.md): a stalled repair takes any idle worker, and repairs leave space on the fast ones.
- [planner-ablation](planner-ablation.md): each heuristic was switched off in the simulator, and 14 were deleted.
- [sites-and-peers](sites-and-peers.md): each site has a quota of each chunk, and a download reserves its peer.
- [spare-replicas](spare-replicas.md): spare downloads are paid from a credit that churn earns.
- [downloads-in-backoff](downloads-in-backoff.md): a failing download holds no slot, and yields to other objects of its host.
- [dry-run](dry-run.md): `plan` runs the real planner on a copy of the state, in the CLI.
- [correction-reserve](correction-reserve.md): disk space that repairs leave for corrections.
- [append-priority](append-priority.md): appends are ranked by their own backlog.
- [providers](providers.md): a price and a corrective move, not a hard rule.
- [edits-and-silent-holders](edits-and-silent-holders.md): why edits waited for up to `repair_delay`.
- [replicas-by-bytes](replicas-by-bytes.md): extra replicas by bytes and refusals, for parts and appends.

## Parts and patches

- [parts-state](parts-state.md): a part is a version that no dataset indexes.
- [part-descriptions](part-descriptions.md): parts are hashed in the one read that validates the file.
- [part-transfers](part-transfers.md): a part takes one round of 16 requests, and a join proves each range.
- [planner-parts](planner-parts.md): a chunk is split if parts would be twice as fast.
- [price-of-parts](price-of-parts.md): a leaky bucket limits how much splits delay repairs.
- [losses-in-large-changes](losses-in-large-changes.md): a large change replaces a lost holder by parts, and not by spares.
- [patch-encoder](patch-encoder.md): a patch is copies and inserts, in zstd frames that are encoded in parallel.
- [patch-build](patch-build.md): a build hashes and parses in parallel, and writes past the page cache.
- [early-builds](early-builds.md): a build starts at the patch's first finished range.
- [origin-checksums](origin-checksums.md): the origin's CRC-64 or SHA-256 attests an edit's object, so the leader need not read it.

## Workers

- [chunk-store](chunk-store.md): hashes, block checksums and rows are checked in one pass as the bytes arrive.
- [files-by-content](files-by-content.md): files are named by SHA-256, and charged by blocks.
- [link-verification](link-verification.md): a retained copy is verified before a revert reuses it.
- [download-budget](download-budget.md): a ledger of receipts enforces the budget, which a token bucket cannot.
- [ranges-in-flight](ranges-in-flight.md): small ranges, requested one delay ahead, use the budget at any distance.
- [download-pacing](download-pacing.md): a long download takes its budget in four slots of a cycle, so a patch waits less.
- [cached-reads](cached-reads.md): cached bytes are read by an ordinary system call, so a hung disk cannot stall the process.
- [disk-monitor](disk-monitor.md): every file operation is tracked, and a hang or a failed probe fails the disk.
- [home-machines](home-machines.md): a worker reports the space that it has, and recognizes a disk that is not mounted.
- [worker-restart](worker-restart.md): a successful probe advances a gateway's report, so a restarted worker returns in 2 s.
- [fair-shares](fair-shares.md): a worker never refuses a gateway's only short read, so test reads can judge it.
- [request-limits](request-limits.md): a throttled worker asks for longer ranges, and then for fewer.
- [uplink-admission](uplink-admission.md): which responses a worker refuses, and how gateways retry.

## Trust and identity

- [verified-reads](verified-reads.md): each read has a Merkle proof of sibling hashes, stored down to 16 KiB.
- [roots-and-quarantine](roots-and-quarantine.md): a worker that fails verification counts toward no floor. Holders voted on roots.
- [roots-without-votes](roots-without-votes.md): roots come only from publishers and from the origin.
- [identity](identity.md): a revocation cancels the node's requests in one middleware.
- [invitations](invitations.md): each use of an invitation belongs to a name.
- [client-identity](client-identity.md): no proxy is trusted by default, and the last untrusted entry names the client.
- [guards](guards.md): an engine's input is verified before each batch of output, and tokens do not expire by default.
- [accounting](accounting.md): usage comes from the committed state and from gateways, and never from the worker.

## Routing snapshot

- [routing-snapshot](routing-snapshot.md): an own B+ tree was kept for its memory, not its speed.
- [snapshot-layout](snapshot-layout.md): blocks of 32 chunks by value cut a lookup to about two cache misses.
- [packed-snapshot](packed-snapshot.md): columns of differences take 100 bytes a chunk.
- [gateway-restarts](gateway-restarts.md): a gateway stores pages and deltas, and offers their number and checksum to a scheduler.
- [mass-failure-deltas](mass-failure-deltas.md): compact and paced replica updates, and shared detours.

## Queries

- [data-path](data-path.md): a gateway has its own connection pool, and a losing attempt finishes.
- [frames](frames.md): answers of up to 64 KiB travel as whole frames on one connection.
- [optimization-audit](optimization-audit.md) and [read-path-optimizations](read-path-optimizations.md): an optimization stays only if it alone gains 10%.
- [replica-selection](replica-selection.md): replicas are chosen at random by weight, with hedges under a budget.
- [worker-connections](worker-connections.md): a failed dial fails all its waiters, and further connections have a budget.
- [retry-budget](retry-budget.md): one token bucket replaces five rules for backlogs.
- [read-ahead](read-ahead.md): a query's window grows from 4 to 256 chunks while its caller waits.
- [admission](admission.md): the limit follows the runnable goroutines, and each client has its own overload detector.
- [queue-timeout](queue-timeout.md): a timeout alone was worse than the detector, so it only bounds the wait.
- [relays](relays.md): a scheduler's probe decides who needs tunnels, and the last detour is through a scheduler.
- [filters](filters.md): the gateway filters bytes that it has verified.
- [exact-snapshots](exact-snapshots.md): an earlier snapshot is read from the newest one's retained versions.
- [followers](followers.md): one goroutine for each dataset wakes all who wait on its change feed.
- [compression](compression.md): answers above 16 KiB are compressed at the fastest level, unless queries are queued.
- [block-cache](block-cache.md): the cache of verified blocks, shared fetches, and `--memory-limit`.
- [indexes](indexes.md): the index format, workers' scans and their check.
- [arrow](arrow.md): typed rows, the Arrow stream's framing, and its speed.
- [hot-blocks](hot-blocks.md): fetching a hot block through an owning gateway, against extra replicas alone.
- [spread-reads](spread-reads.md): dividing a large read among its replicas.
- [starved-gateways](starved-gateways.md): why a gateway on a tenth of a core collapsed, and how it detects that state.
- [followed-streams](followed-streams.md): cursors, batches, gaps, shared scans and slow followers.
- [lasting-connections](lasting-connections.md): BBR, idle timeouts and warming.
- [replica-finish-time](replica-finish-time.md): the choice of a replica for a large read.

## Tools and tests

- [dashboard](dashboard.md): a loopback proxy holds the certificate, and a test crawls every link.
- [manual](manual.md): the docs state one rule for each topic, and details go where they are looked up.
- [release-versions](release-versions.md): the version is a constant, and the changelog maps versions to commits.
- [local-cluster](local-cluster.md): ports are locked by listening, and children die with their parent.
- [bench-and-checker](bench-and-checker.md): each row names its object, so the checker can judge every answer afterwards.
- [simulator](simulator.md): the real cores run on one goroutine, in virtual time.
- [simulator-network](simulator-network.md): one range with 16 congestion windows stands for a worker's requests.
- [simulator-sites-and-progress](simulator-sites-and-progress.md): the check of progress counts only the time in which its conditions held.
- [simulator-scale](simulator-scale.md): preloaded replicas share one array, and snapshots are kept only while needed.
- [simulator-speed](simulator-speed.md): the full-size tests run beside the rest of CI, and the longest only on request.
- [property-tests](property-tests.md): random small clusters must keep the promises, and come to rest.
- [simulator-seeds](simulator-seeds.md): 30,000 further seeds found two faults of the product and two of the checks.
- [flaky-tests](flaky-tests.md): each flaky test is traced to a fault of the product or of the test.
- [honest-benchmarks](honest-benchmarks.md): what `sim` and `bench` had switched off, the S3 mock, and the kit for separate hosts.

## Measurements

- [baseline](baseline.md): later versions are compared with the first commit that ran end to end.
- [figures-b376605](figures-b376605.md): the figures of v0.1.0.
- [fleet-comparison](fleet-comparison.md): patches and the new planner against v0.1.0, on 1,000 processes.
- [fleet-placement](fleet-placement.md): `bench` gives a large fleet's workers cores of their own, because the kernel queued them in front of the gateways.
- [fleet-tail](fleet-tail.md): repairs start at a random phase of the cycle, because their bursts caused the query tail.
- [where-the-time-goes](where-the-time-goes.md): each phase of the main job beside its limit, on 1,000 processes.
- [open-loop-runs](open-loop-runs.md): every run of the audit on saturated cores.
- [chaos](chaos.md): 20 seeds of chaos on real processes must pass on one commit.
- [separate-machines](separate-machines.md): power loss, packet loss and wrong clocks.
- [two-sites](two-sites.md): the main load on two sites, 80 ms apart.
- [three-sites](three-sites.md): edits, rewrites, power losses and 125,000 queries a second on separate machines, and the simulator's calibration.
- [three-sites-before-and-after](three-sites-before-and-after.md): appends, rewrites and edits against v0.5.0, on an idle machine.
- [simulating-the-target](simulating-the-target.md): where the simulator spends its time at 6.5 million chunks.
- [open-findings-of-v0.6.0](open-findings-of-v0.6.0.md): failing seeds and findings that have no fix yet.
- [full-size-baseline](full-size-baseline.md): v0.5.0 with 2,016 workers and 300 gateways on three continents.
- [full-size-run](full-size-run.md): the same fleet with the new path of a change, through a failure and at 125,000 queries a second.

## Reviews

Models made these reviews.

- [promise-review](promise-review.md), [2](promise-review-2.md) and [3](promise-review-3.md): reading the code found faults that random runs did not.
- [history-check](history-check.md): recorded histories check preconditions, the archive, the lease, parts and relays.
- [partial-failure-trials](partial-failure-trials.md): failing and hanging system calls, tried one at a time.
- [known-issues-of-43b8777](known-issues-of-43b8777.md): the outcome and the test of each of v0.3.0's 52 known issues.
- [design-review](design-review.md): layout, duplication, dead code and names.
- [documentation-review](documentation-review.md): the code's assumptions against the documentation of S3, HTTP, Connect and Raft.
- [journey-review](journey-review.md), [deployment-review](deployment-review.md) and [operator-review](operator-review.md): the manual, followed as a new user, under systemd, and with mistakes.
