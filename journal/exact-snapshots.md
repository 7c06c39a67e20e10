# Reading an earlier snapshot

## Problem

A read that resumed after a correction returned rows that no snapshot had, with status 200.

## Design

`snapshot=N` needs no old snapshot in memory. The newest one retains replaced versions with the snapshots in which they were visible, as listing cursors already use. So a gateway that started a moment ago answers too. Bounds and gaps are computed from those chunks. Such a query never restarts on a newer snapshot.

Keeping a ring of snapshots was rejected without a trial: it fails on another gateway after a restart, and holds every replaced block of the routing tables.

## A case that the first design missed

A dataset can be deleted and created again with another key field, while its old versions are retained under the same name. Their rows would be verified against the new field, so honest workers would seem to send invalid proofs. The routing entry of a dataset now has the snapshot of its creation, and an earlier N gives `unknown_dataset`. The field is outside the checksums, because gateways of 43b8777 compute them without it.

A number does not identify a history: a rebuilt cluster repeats numbers. Only cursors detect that.
