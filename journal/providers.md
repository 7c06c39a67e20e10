# Providers as a failure domain

## Problem

Operators and sites are distinct, yet many volunteers rent from one company. If a provider with 30% of the workers fails, 2.7% of the chunks have no copy.

## Rule

`worker --provider` is a label, compared without case. A worker without it shares a provider with no other. No provider should have a chunk's whole floor:

- The replica that completes a floor pays the price of a wrong site if all others have its provider. A wrong site then pays that price in addition, so sites stay stronger.
- The scan that corrects sites also moves one replica of such a chunk, to any idle worker with room, even beyond the band of balance.
- Balance, relisting and the choice of a surplus replica never undo that.

## Options not taken

- **A hard rule, like operators.** With one worker at a second provider, every change and repair would queue on that worker until it was full. A price bounds that wait, and the move repairs the rest.
- **Distinct providers for every replica.** That gives fewer last copies after a loss, but a provider above a third of the capacity would stay partly empty.
- **A price alone.** If only one site has a second provider, and the first two replicas go to the large provider, the third must go to its own site. Only a move fixes that; `TestSitesPrecedeProviders` has the case.

The first price was in mean transfers, as for sites. It was too low for a chunk far above the mean size, so it is now at least that chunk's own transfer.

## Measurement

In `sim`, 200 workers on three sites got 1,900 chunks, and then ten minutes of corrections, joins and drains. The loss of a provider with 30% of the workers left no chunk without a copy. Without labels, the loss of 60 random workers cost 450 chunk-seconds without one. Bytes moved were 1.05 and 1.08 times the required ones, and the correction p99 was 7.7 and 7.6 s. Each is one run.

## Cost

If the other providers have under a third of the capacity, they fill up before the large one does.
