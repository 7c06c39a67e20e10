# Which optimizations of the read path stay

Each stays only if it alone gains 10%. Three alternating runs on an idle 32-core AMD EPYC machine.

| part | measure | with it | without it | decision |
| --- | --- | --- | --- | --- |
| `httpcodec`, against `Request.Write` and `ReadResponse` on the same pool | 4 KiB queries per CPU-second | 9,771, 9,143, 7,886 | 8,247, 7,990, 8,025 | kept: 14% in the median run, and 14%, 7% and 11% on a busy machine |
| the shards of the selector and of the read counter, in b376605 | the same | 13,214, 12,728, 12,956 | 13,590, 12,305, 12,314 | deleted |
| `rows/scanner.go`, against gjson | MB/s of flat rows on one core | 595, 587, 440 | 240, 230, 224 | kept: 0.85 against 2.2 CPU-seconds for a 500 MB edit |

The gateways had one thread. With eight threads that do nothing but select replicas, a read takes 0.5 µs with shards and 1.9 µs without, of about 80 µs for a query.
