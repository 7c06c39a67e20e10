# Chunk store: checksums, index and commit

## Problem

A worker holds about 400 chunks of 500 MB and answers reads of about 4 KiB. It must never return a bad byte, never count an
unfinished copy after a power loss, and confirm a download at once, because the commit is part of every correction's latency.

Figures are single runs on a shared 32-core VM with a warm page cache:
`go test -run '^$' -bench . ./internal/chunkstore ./internal/queryserver`. The read figures are the handler's alone, without a socket.

## Commit

SHA-256, the block checksums and row validation run in one pass over the bytes as they arrive. Only bytes written out of order
are read back. For 500 MB of 100-byte rows, the whole download takes 4.8 s of wall time (104 MB/s, against a budget of 14 MB/s),
and `Commit` takes 12 ms of that. An fsync every 16 MiB records the resume offset and keeps the last fsync short.

The bytes, the metadata file and its directory are synced concurrently; then come the rename and the fsync of `chunks/`. Metadata
is a separate file so that `chunks/` holds exactly the bytes that count against capacity, and so that an engine can open the file.

## Block size and index (sizes are calculated)

| for a 500 MB chunk | metadata | for 400 chunks |
| --- | --- | --- |
| 4 KiB blocks, an index entry every 4 KiB | 3.4 MB | 1.4 GB |
| at most 32,768 blocks and 8,192 entries (chosen) | 0.32 MB | 127 MB, of which a 64 MiB cache is kept |

The wide index interval (61 KB) first made a row lookup scan hundreds of rows. Bisecting the interval, which is possible
when the file is exactly its rows, fixed most of that:

| 4 KiB answer | 5 MB chunk | 500 MB chunk |
| --- | --- | --- |
| byte range | 5 µs | 7 to 9 µs |
| rows, linear scan of the interval | 19 µs | 125 µs |
| rows, bisection | 19 µs | 51 µs |

Files with CRLF, a byte order mark or blank lines keep the linear scan, because it also counts the bytes that normalization removes.

## Files handed to an engine

An engine reads the file itself, so the worker verifies all of it first. Doing so for every query would read 500 MB each time.
The result is reused for one minute, unless the file's inode, size or modification time changes. Rot that starts within that
minute is the one case in which an engine can see a bad byte.

## Adoption

An adopted copy is a symbolic link. A hard link fails across file systems and changes the original's link count, and a copy
needs the disk space twice. Deleting the link leaves the original, and reads verify it like any other copy.
