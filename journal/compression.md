# Compression of answers

## Problem

Rows were sent as they are, at eight times the bytes of zstd.

## Design

zstd and gzip at their fastest level, flushed with each write. So an aborted answer still decodes to a prefix that ends inside a row, and its missing trailer fails the decoder even if a proxy hides the abort. Chunk bytes are never compressed, because readers address them by offset.

An answer stays uncompressed if it is known to be under 16 KiB, if queries are queued, or if 256 MiB of encoders are in use. Go's and Python's clients ask for gzip by default, so without the threshold every short read of theirs would pay for an encoder, and save no round trip.

## Cost

460 MB of generated logs over loopback, on an idle VM, six runs each:

| coding | bytes | seconds | CPU seconds of the gateway |
| --- | --- | --- | --- |
| none | 460 MB | 0.75 to 1.11 | 0.9 to 1.2 |
| zstd | 57 MB | 1.82 to 2.75 | 2.0 to 2.7 |
| gzip | 76 MB | 1.91 to 2.33 | 2.1 to 2.3 |

So compression wins below about 1.7 Gbit/s, and above that a client with default headers gets large answers at half the former speed. Package `client` asks for none on loopback. Switching to stored blocks while the client outruns the encoder would remove that cost. It was not built: it needs probing, and makes the metered bytes depend on timing.

The gateway applies the same rule as package `client`: a peer on loopback that lists gzip, as libraries do by default, gets the first row of the table. A proxy on the same machine has remote clients, so a trusted proxy and any forwarding header restore compression. A TCP tunnel cannot be recognized; its client sends `zstd` alone, or adds `identity;q=0`. A remote client above 1.7 Gbit/s still has to ask for `identity`.

Reads without `Accept-Encoding` are unchanged. `proxies cost` with seven rounds on a busy machine, against the parent of the commit that added filters and compression, gave a median of 15,047 against 14,080 queries of 4 KiB for each CPU second, and 878 against 851 MB at 8 MiB. Both differences are within the noise.
