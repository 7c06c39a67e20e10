# A full uplink made a relayed worker unreachable

**Found by** independent testers (models) of the specifications and of the reports.

**Symptom.** With a dozen long reads on an uplink of 2 to 10 Mbit/s, new reads and the schedulers' probes timed out, and the worker counted as silent.

**Cause.** yamux has one FIFO of 4 MiB for all streams of a tunnel, and the kernel buffered more. Each round trip of a new connection waited behind both.

**Fix.** A stream keeps at most one frame in that FIFO. Frames shrink to 2 KiB with the measured rate, so that a round of all streams takes about 125 ms. `TCP_NOTSENT_LOWAT` limits the kernel's queue.

**Cost.** The first 500 kB after an idle period cross a tunnel in more frames, and each frame wakes its writer.

**Tests.** `TestBusyTunnelAcceptsANewConnection`.
