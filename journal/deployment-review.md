# Deployment review

The systemd units, the arm64 binary and the Dockerfile had never been run. A model that wrote none of the code followed `docs/deployment.md`, and did the journeys that
the [first review](journey-review.md) skipped. The machine was heavily loaded, so no time here is a benchmark.

## Method and results

| subject | method | result |
| --- | --- | --- |
| systemd | Debian 12 from `debootstrap`, under `qemu-system-x86_64` with software emulation and only loopback. Three schedulers, a file origin, a gateway and four workers; the extra instances of a role override only `ExecStart` | The sandbox needed no change. A query was answered over TLS on port 443. Each role restarted after SIGKILL and stopped with status 0; all started after a power cut. `worker status` and `worker set` worked |
| `worker leave` | in that guest, and in a second one with a retention of 15 s from the start | **Not seen to return.** In the first, the replica was listed on another worker and the command waited for the 40-minute retention. In the second, the worker kept losing its scheduler on the overloaded machine, and the command was interrupted after 80 s and after 62 s |
| `--adopt` | from `/home`, with `data_dir` elsewhere, by the documented drop-in | the adopted copy answered a query with the other workers' copies unlisted or stopped |
| arm64 | the two gateways and four workers of `dev` replaced one at a time by the release binary under `qemu-aarch64-static` | 2,379 of 2,379 answers right during 35 corrections |
| arm64 tests | `GOARCH=arm64 go test -exec qemu-aarch64-static` | `rawio`, `chunkstore`, `rows`, `runtimetuner`, `bench/disk`, `worker` and `gateway` pass. One test of `origin` and five of `localcluster` execute their own binary, and fail without a binfmt handler. `sim` and `e2e` were not run |
| image | `buildah build --isolation chroot`, with the Debian tree and Go tagged as `golang:1.26`, and the module cache mounted | the version is stamped; a worker joined as user 65532 and got a listed replica |
| upgrade | the documented order, from 37033e3 to adc937d, with new fields in the log, the checkpoint and the node protocol. Four clients compared every two-chunk answer byte for byte | 6,917 of 6,917 answers right during 65 corrections, in one run |
| old worker | a build with `ProtocolVersion = 0`, since no older version exists | the log, `worker status` and `/readyz` say `too old`, with both versions. `node list` does not show it |
| S3 | read and ran `TestClusterOnS3` and `TestS3` | both pass on SeaweedFS. It refused 4 expired URLs in one download, which resumed at its offset. Throttling is a proxy's 503 `SlowDown` on every other request of six operations, not SeaweedFS's own |
| `go install` | from a clone of a `file://` URL, then `demo` | 3,402 of 3,402 answers right |
| completion | in the guest | bash and fish complete; zsh's script loads. PowerShell was not run |

## Findings

| finding | resolution |
| --- | --- |
| Under the unit, the worker is another user than the owner of the files to adopt. It skipped unreadable files silently and logged success, so a migration would download everything | it refuses to start if it can read none, and otherwise logs the count. Refusing for any one file was rejected: a stray file would keep a worker down |
| The documented `worker status` found no worker: the examples had `/var/lib/chunksched`, and the unit has `/var/lib/chunksched/worker` | the examples use the unit's directory |
| `--adopt` in `/home` fails under the unit, and the guide had no remedy | a drop-in. `ProtectHome=read-only` would show a volunteer's files to every worker, and still fail on a home with mode 0700 |
| A scheduler ignores log fields that it does not know, by its code, so the version check does not protect an upgrade that adds one | open. The guide says to use new commands only after all three are upgraded |
| `systemctl start` succeeds while the node exits every 2 s | the guide reads the log. `Type=notify` was not tried |
| The guide wrote tokens with mode 0644, next to the CA's key and possibly in the checkout, which the image build copies | it sets a umask, works outside the checkout, and gives the `install` commands |
| `chunk put -` failed in the image, which had no `/tmp` | added |
| `node list` showed a stopped worker as `dead, starting` | only a live worker is `starting` |
| The example of `completion` wrote to a directory that a new user lacks | it uses `source` |

## Wrong guesses

- The first guest lost its leader for minutes, which looked like the sandbox. Its clock source was the emulated HPET, and the three schedulers saturated both CPUs.
  With `tsc=reliable clocksource=tsc`, `-cpu Nehalem`, `mitigations=off` and a third CPU, all changed together, it was 68% idle.
- It lost its leader again when other load left it about half of its CPU time: status requests and handshakes timed out and were repeated. It recovered after its other nodes
  were paused and it got more CPU time. Whether those retries prolong an overload on real machines was not measured.
- `worker leave` did not return within 60 s after the retention was lowered to 15 s. That is the [retention rule](retention-rule.md): the old value holds for one old period.
