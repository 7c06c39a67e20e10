# Dashboard access

## Problem

The dashboard must be authenticated and open in an ordinary browser. A scheduler's only port uses a private CA and client certificates.

## Options

These were compared on paper; only the last was built.

| option | why not |
| --- | --- |
| Import the admin certificate into the browser | manual, and any page could then make the browser send it to the API |
| A signed login URL and a cookie on the cluster port | the browser warns about the private CA, which teaches users to click through; adds a second kind of credential to the schedulers |
| A separate listener with a public certificate | one more port and certificate on each scheduler, and still a second kind of credential |
| A loopback proxy in `chunksched dashboard` | chosen |

The schedulers gain no new authentication: `/dashboard/` needs an admin certificate, so revocation and renewal already apply. The proxy holds that certificate,
so it relays three fixed pages by GET and nothing else. Its secret is in the path, because browsers send a cookie of 127.0.0.1 to every port of that host.
The cost is that a viewer needs admin credentials and a running command; there is no viewer role.

On the scheduler the pages call the API through Connect's in-process transport, so a follower relays to the leader with the existing code.

## Readability at 2,000 workers

One cell for each worker, about 11 px wide, grouped by operator: in the screenshot a silent operator is one run of cells. Blue shows fill, and every other hue an exception.
`ListChanges` pages newest first, but a stuck change is the oldest, so the API gained `oldest_pending`.
The first screenshots had a clipped axis label and nearly invisible bars for empty workers; no assertion would have found either.
