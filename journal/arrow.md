# Arrow output

## The problem

963,000 logs were 574 MB of JSON, which took pyarrow 6.5 CPU seconds to parse, and lost Parquet's types. The aim was one stream of 100 MB of Parquet a second.

| option | why not |
| --- | --- |
| parse the scan's JSON at the gateway | it formats and parses every value; not built |
| batches of columns in the scan | the merge of unsorted files, `limit`, progress and the restart after a shortage of memory all work on rows, and would exist twice |
| **typed rows in the scan, and columns only at the output** | chosen: the scan differs only in how it appends a value, and imports no Arrow package |

An index's rows are JSON, because their digest is. They are converted, by the types in the index's header, which therefore also describes the structs inside lists.
A test compares both paths' bytes for every type.

## The stream

- **Every write ends inside a message.** Readers accept a stream that stops between two. Withholding a batch's last byte would delay its `next_key` until the next one.
  Instead, the metadata is padded to a multiple of 256 bytes. Every message, and the end of the stream, then starts with the same five bytes, which each write sends in advance.
- A batch ends at the first change of key after 1 MiB, so that it has a `next_key`, or anywhere after 2 MiB.
- **JSON Lines is refused.** A schema that is inferred from the first rows fails at later ones. The Python client infers one for each batch, with Python's own parser, because pyarrow's rounds integers beyond 64 bits.
- `query --output` uses parquet-go. Arrow's Parquet writer would add its compute kernels and Thrift to the build. The packages in use took 49 CPU seconds to compile, with the gateway.

## What each step gained

One table of 210 MB (3.9 M logs, 1.9 GB as Arrow) in four row groups, pyarrow's defaults with zstd. The client was the Python package, on the gateway's machine.
That machine had 32 cores and a load of 50 to 230, and equal work took up to 1.6 times the CPU time from one minute to the next.

| step | gateway CPU | on loopback | workers 80 ms away |
| --- | --- | --- | --- |
| first version | 5.4 to 6.0 s | 3.4 to 3.7 s | 20.6 to 21.4 s |
| one ASCII check for each page, and a short path for flat columns; the next window of each column is read in advance | 3.9 to 4.4 s | 2.3 to 3.6 s | 3.8, 4.2 and 11.1 s |
| two windows in advance; the next page is decompressed in parallel | 5.9 to 6.6 s | 2.7 to 2.9 s | 3.6, 3.9 and 9.1 s |

The aim, 2.1 s, is missed. The slowest run of each row at 80 ms was the first at that distance. The noise hides what the last step gains or costs.
At a load above 250, runs took up to 11 s, and one 60 s.

Without sockets, the first half of the second step took the scan from 5.1 to 2.8 CPU seconds. In virtual time, two prefetched windows take 50 MB in two columns from 17 round trips to at most 9.

## Where the time goes

A row group's output is 500 MB, so the next one cannot run ahead, and one goroutine assembles all rows. Of 2.8 CPU seconds, decompression took 0.65, which
now runs on another processor, assembling 1.1, and making columns 0.7. The socket and the proofs add about 1.1.

## What remains

- The columns are made and sent by one goroutine, and each byte is copied four times. Batches of columns in the scan would remove two copies.
- HTTP compression of a stream uses one processor, so a distant client gets less. That was not measured.
- A duration is an integer, as in JSON, because an index's header lacks its unit.
