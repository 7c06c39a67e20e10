# A gateway that is cut off, and reads by site

## Isolation

A gateway that alone had lost the schedulers served old data unmarked for ten minutes.

| option | result |
| --- | --- |
| a header on every read | not built: with sites, all reads can go to one operator, and an unready gateway gets no reads from which to learn of a later outage |
| probes of seven operators' workers, while a heartbeat is overdue | chosen; reads cost nothing more |

Three consecutive rounds must find most of the answering workers in contact. That takes 9 s at the default settings, and leaves a gateway at least 4 s to reconnect after an outage.

## Sites

A hedge at the 98th percentile would send 2% of the reads to another site wherever there is one local replica. A remote hedge therefore waits 100 ms.
A suspect worker that has just served a read counts as healthy, because the leader also suspects a site that is only cut off.

`three-sites.yaml`, shortened to 20 minutes, with one site cut off for a minute:

| shares of the sites | remote reads | failed queries of 279,000 |
| --- | --- | --- |
| equal, so each has room for a replica of every chunk | 0.12% | 0 |
| 45, 35 and 20% | 2.96% | 458, none with a reachable replica |
