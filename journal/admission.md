# Admission at a gateway

## Problem

The first gate started a batch of queries after each poll of Go's network poller, and had grown rules for cancellations, long answers and delayed reads (its journal is in `b376605`).
With 9,000 busy connections, a gateway that could serve 15,200 queries/s served 45: queued queries held every slot, and the immediate refusal of the rest took the CPU.

Refusing cannot solve that. On loopback a delayed refusal costs about 110 µs and a connection 300 µs (estimated from a profile), against 110 to 140 µs for an answer of 1 KiB.
At three times the capacity, refusals alone would need two cores. The excess has to wait in the kernel or at the client.

## Design

A concurrency limit, a fair queue with a delay target, and a token bucket for refusals and new connections. Each step below is one run of `proxies overload` and of the audit's load scenarios.

| step | result |
| --- | --- |
| 32 slots a core, raised while CPU time is idle; newest first after 250 ms; 3,000 refusals and connections a second | 1 KiB: 33 to 70% of the capacity. `silences`: 2,742 avoidable failures; `overload`: 23,468 |
| idle time must show in two samples | `overload`: no avoidable failure. A sample that was descheduled had made the next one look idle, and the limit had run up to 1,900 |
| the limit rises with progress, as in slow start; arrival order and no refusal until the queue keeps growing | An outage's backlog stays in the queue. In the router it had been served in no order, so all of it was late |
| answers count toward the response rate, which leaves 1,000 units a second to a fast gateway | 1 KiB: 60 to 89%. A constant that low would leave the clients of `overload` without a response for over 11 s |
| 32 slots for four cores, not for one; a backlog must grow by a third; 3 s of growth | `silences`: from 4,570 to 151; `pauses`: from 2,242 to 0. 1 KiB: 73 to 84%, partly because the VM's memory was now touched beforehand |
| a score instead of consecutive windows | Two of four runs with 8 MiB had never been detected as overload, and took 3.5 and over 4 s to recover |

## What failed

- **A fixed limit** was rejected by reasoning: 32 slow clients or engines would stop a gateway.
- **Separate limits for scans above 1 MiB and for engines.** After an outage the small queries drained first, and the scans' queue was taken for overload (489 refusals). Only answers above 16 MiB have their own.
- **Newest first whenever the queue is slow** starves the backlog of an outage, which could have been served in time.
- **Detection within a second** refused queries at a cold start.

## Last measurements

They precede the score, a budget of 800 instead of 1,000, and counting only first bytes as progress; those three are not measured yet. One run each, on a quiet VM, with seed 9101.

| scenario | result |
| --- | --- |
| `overload`, `pauses` (1,000/s on four cores), `downloads`; `surge` and `partitions` one step earlier | pass |
| `silences`, 1,000/s on four cores | 151 avoidable failures. The cores complete at most 1,740 queries/s, so the 3 s between the outages serve at most 5,200 of 9,500 queries, and the second outage ends with the oldest at their timeout. That leaves no slack, but does not prove a pass impossible |
| `flood`, 300/s | one violation: the first 5 s, in which thousands of connections open, have under half of the best window's bytes |
| `stalls`, 700/s on four cores | 2,019 avoidable failures and 206 late answers. Its 600 slow scans probably exceed those cores, but they also share the limit of small queries. Not resolved |
