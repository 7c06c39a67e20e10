# Invitations

Fifty workers join each hour, and each needed a token that was signed with the CA's key on an administrator's machine.

## What counts a use

The count must be exact under concurrent joins, and a join is retried often: a worker asks up to three schedulers at once, and can crash before it stores the answer.

| a use belongs to | fault |
| --- | --- |
| each issued certificate | One join could take three. |
| a key that the worker stores before it joins | A replaced disk takes another use, and a worker without its disk would join under a new name, where the [check of its mount point](home-machines.md) knows nothing. |
| **a name** | Chosen. The catalog stores each invitation's names, and `Apply` refuses a further one. |

The default name must therefore survive the data directory. It is a hash of the host name, the machine ID, the hardware's UUID and the directory's path. A host name alone collides (`raspberrypi`) and discloses more.
Exact clones still collide, and then end each other's sessions, which `worker status` reports. These options were compared by argument, and only the last was built.

Whoever holds an invitation can be any of its workers, like the holder of a named token. Both belong to one operator.

## Names

Tokens are signed offline, so the catalog cannot know every name in use. A free choice would let a volunteer become another operator's worker. So a name is `OPERATOR.SUFFIX`, and the suffix has no dot: operator `a` cannot take `a.b.c` of operator `a.b`.

## Durability

A join commits its claim on the leader, and waits for the archive before it returns a certificate. Otherwise a recovery would return the use while its worker runs.
A repeated claim adds no record, but still passes the log, so that a follower that has missed a revocation cannot admit it. A permanent refusal is answered locally, so a leaked and revoked invitation causes no commits.

The token is signed like any other, and names the invitation's ID. The catalog, its archive and its backups hold no secret, and a retried `CreateInvitation` signs the same ID again.

## Revoking an operator

Every node already receives, stores and checks the list of revoked names. An operator is the entry `operator:NAME`, which no name can equal, so no message or file changed.
The same commit revokes the names of its registered workers, because liveness, recoveries and nodes of 43b8777 know only names.

## Check

`TestInvitationAdmitsExactlyItsUsesAcrossAFailoverAndARecovery` starts eight workers on three uses, kills the leader, and later deletes all three scheduler disks. Three join, and the count stands afterwards.
In one run of 60 real processes on 40 uses, 40 had joined and 20 were refused after 0.4 s.
