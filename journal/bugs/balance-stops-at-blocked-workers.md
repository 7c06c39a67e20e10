# Balancing stopped at workers that could not move a replica

**Found by** a developer (a model).

**Symptom.** New workers stayed empty if the placement rules forbade every move from the four fullest workers, or to the emptiest.

**Cause.** Every search tried the same sources and destinations.

**Fix.** A failed search also tries 32 further sources and 16 further destinations, round robin.

**Cost.** A search that finds no move examines up to about 14,000 replicas instead of 600, once in each heartbeat interval.

**Tests.** `TestBalanceContinuesIfTheFullestWorkersCannotShed`, `TestBalanceContinuesIfTheEmptiestWorkersCannotReceive`.
