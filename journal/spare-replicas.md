# Spare replicas

## Problem

A worker that fails in mid-download costs a correction a second transfer. And a change with replicas on most workers loses some at each departure, so all its floors are met at one time only by luck.

## Options

| option | outcome |
| --- | --- |
| a fourth download for every change | not built: a third more bytes, also in fleets without departures (f2-laggards) |
| a spare for a correction, from a credit of 6% of the bytes of repairs and drains | chosen. The credit is both the evidence of churn and the limit on the cost |
| priority alone for a large change's last downloads | the column "without" below |
| spares for every chunk of a change after its second loss, once its floors are nearly placed | chosen. They use budget that would idle, and stop at publication |

Simulator. The runs without spares had 20 gateways.

| scenario | figure | without | with | bytes of changes |
| --- | --- | --- | --- | --- |
| atomic-under-churn, seed 1 | the 2,500-chunk change | 582 s | 319 s | amplification 1.05 → 1.09 |
| tenfold-atomic, seed 1 | the 20,000-chunk change | 1,228 s: it ended when the churn did | 85 s | 13.8 → 18.0 TB |
| fathom, seed 3; without is b376605 | slowest correction | 74.9 s | 37.7 s | 11 → 13.6 TB, which is 3% of all bytes |

Appends get no spare, and their slowest still takes 73 s. Neither does an edit, because a whole download could not finish before its patches.
