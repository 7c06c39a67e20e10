# Idle connections filled the relays

**Found by** two independent testers (models): of the guards and limits, and of clients' histories.

**Symptom.** The pooled connections of five gateways, or the idle streams of one volunteer with 40 names, made every relayed worker unreadable.

**Cause.** Each connection reserved its windows for its whole life, from one budget for all roles. Workers were limited only by name.

**Fix.** A stream that buffers nothing and has received nothing for a second returns its initial window to the budget. It takes the window again when data arrives, ahead of new connections, and is closed only if streams in use fill the budget. Workers open at most 768 connections, and one operator's at most 256, and no more than remain free.

Closing the longest-idle stream was rejected: a relay cannot tell a pooled connection from one that awaits an engine's answer.

**Cost.** One timer for each stream. Beyond 2,400 connections in use, a query that has waited can lose its connection, where it was refused at the start before.

**Tests.** `TestIdleConnectionsDisplaceNoWorkingOne`, `TestIdleConnectionsThatResumeFillNoMoreThanTheMemoryLimit`, `TestOperatorHoldsOnlyItsShareOfARelay`.
