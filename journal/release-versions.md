# Release versions

## Problem

Releases had no names but their commits. So an error said "upgrade the cluster to 43b8777 first", and nobody could tell from two hashes which was newer. `chunksched version` printed what the go command stamps, which without a tag is `v0.0.0-DATE-COMMIT`, and `(devel)` without Git.

## Options

Only the last was built.

| option | objection |
| --- | --- |
| Git tags, which the go command stamps by itself | The repository publishes only its main branch. |
| `-ldflags -X` in `deploy/build-release` | The README's `go install` would have no version. |
| **A constant, with the stamped commit as build metadata** | Someone must raise it, so a test compares it with the changelog's first section. |

The three earlier releases became v0.1.0 to v0.3.0. The major version is 0 because each release has broken some client, and because a module path above v1 needs a suffix. Their binaries still print pseudo-versions, so the changelog keeps the commits, and so do the names of recorded test data.

`go install MODULE@v0.4.0` needs a tag, and does not work.

## The changelog

It had 4,000 words, and told a user of v0.2.0 to adopt rules that v0.4.0 removes again: those on reruns, on `resume deletions` after a restore, and on the switch to mandatory proofs. It now lists only the steps that still apply to the newest release, in 2,300 words. The cost is that an upgrade that stops at v0.3.0 needs that commit's changelog.
