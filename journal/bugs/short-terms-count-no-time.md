# Terms shorter than a heartbeat counted no time

**Found by** an independent tester (a model) of the core.

**Symptom.** With a new leader every 1.4 s, a killed worker stayed alive, and nothing repaired its chunks.

**Cause.** Only periodic barriers commit time. A term's first has none, and its second came after `heartbeat_interval`.

**Fix.** The period starts at an eighth of that interval, and doubles. A term thus counts at least half of its length, if it lasts 250 ms.

**Cost.** Three more barriers, and heartbeats, in each term.

**Test.** `TestTimeoutsExpireDuringRecurringDisturbances/failover_every_1.4_s`.
