# Lasting and warm connections, and BBR

## Problem

With 300 gateways and 2,000 workers, a pair has one read in 15 s. Reno and CUBIC restart slow start after such a pause, which made the median read 3.1 to 4.7 times its limit from 64 KiB on. Connections closed after 90 s, and a new gateway paid a handshake for most reads.

## Design

- Workers and relays select BBR where the kernel permits it.
- The last connection of each kind to a direct worker lasts 30 minutes. Those that a burst adds, and those through other nodes, still close after 90 s.
- A gateway connects to the alive, direct workers of its site before it reports ready, for at most 5 s, and afterwards every 10 s to those that it lacks. Queries never wait for that.

## Measurements

Emulated links of 20 to 200 ms, with Reno as the system's default and no cache. Single runs at a load of 200 to 400. The first row includes the [choice by finish time](replica-finish-time.md); an earlier experiment with BBR alone gave 1.3, 1.2, 1.1 and 1.6.

| | before | after |
| --- | --- | --- |
| median over the limit: 4 KiB, 64 KiB, 1 MiB, 8 MiB | 1.3, 3.2, 4.7, 3.8 | 1.2, 1.1, 1.1, 1.3 |
| a restarted gateway with 40 workers: p99 of its first 30 s over that of the next 30 s, at 4 and 64 KiB | not run | 0.9 and 1.7 |

That gateway was ready after 0.6 s.

## What remains

A pair still has two connections: one of frames, and one for longer answers. One connection needs flow control for long answers in frames, or a slow client would block the short reads. Warming has not run with 2,000 workers.
