# Which optimizations of the data path pay

## Problem

Five packages were added together to match nginx per core, on a machine too busy to resolve 10% ([data-path.md](data-path.md)).
Fathom's gateways serve 133 queries/s. A package stays only if it alone gains 10% in CPU time per query, query p99 or correction time.

## Method

[A patch](patches/optimization-audit.patch) for `e3bf9ee` switches each one by an environment variable; its `ablation.sh` runs twelve variants at once on a 32-core VM that runs nothing else.
Each has six workers and verifies every byte. The open loops ask a gateway of four processors for 4 KiB; the closed loops saturate one of one processor.
Cells are medians of three runs, as µs of gateway / worker CPU time per query. The open loops varied by under 10% between runs, the closed loops by up to 18%.

| variant | 133/s | 1,000/s | saturated, 4 KiB | saturated, 8 MiB, gateway |
| --- | --- | --- | --- | --- |
| all | 338 / 243 | 258 / 189 | 120 / 113 | 12,200 |
| without `fastpath` | 352 / 254 | 275 / **218** | **155** / **131** | 12,400 |
| without `socket` | 331 / 238 | 255 / 188 | 126 / 117 | **15,400** |
| without `rawio` | **564** / **328** | **424** / **283** | **141** / **158** | 13,000 |
| without `runtimetuner` | 366 / 240 | **324** / 201 | 123 / **151** | 12,700 |
| without `gctuner` | 325 / 235 | 252 / 185 | 114 / 108 | 12,800 |
| none | 752 / 474 | 564 / 465 | 165 / 313 | 18,800 |
| only `fastpath` | 575 / 328 | 439 / 288 | 136 / 199 | 18,300 |
| only `socket` | 727 / 467 | 543 / 441 | 177 / 301 | 12,800 |
| only `rawio` | 522 / 363 | 451 / 344 | 159 / 246 | 14,500 |
| only `runtimetuner` | 535 / 352 | 529 / 326 | 175 / 203 | 18,000 |
| only `gctuner` | 735 / 486 | 557 / 461 | 180 / 329 | 18,600 |

The p99 was 2.4 to 2.7 ms at 133/s in every variant. Correction time was not measured, because no package is on its path.

## Decisions

- **`gctuner` is removed.** It also cut the peak heap of a gateway with 5 million chunks by a tenth ([control-plane.md](control-plane.md)); `GOMEMLIMIT` does that job.
- **`rawio` stays** (40% at Fathom's rate). It now runs under `-race`, and tells the detector what the kernel reads and writes.
  Its correctness rests on `MSG_DONTWAIT` and `syscall.RawConn`. Its gain comes from not waking the runtime's monitor thread, so a later Go release may remove the gain, but cannot break it.
- **`socket` stays** (21% of a large answer).
- **`runtimetuner` stays in the gateway** (20% at 1,000/s, but only 8% at 133/s). It uses `runtime.GOMAXPROCS` and the kernel's accounting. Workers dropped it, because it held a patch's build on one core.
- **`fastpath` stays** (23% when saturated, 13% of a worker at 1,000/s). It is the weakest case: at 133/s it gains 4% beside the others, though 24% over the standard library.

## Wrong guesses

- That `rawio` would be the first to go. It has the largest gain, and removing it alone would exceed the 25% that proofs may add.
- That the gains add up. At light load, `fastpath`, `rawio` and `runtimetuner` all avoid thread wake-ups, so each gains less or more depending on the others.
