# Dashboard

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
so it relays the fixed pages by GET and nothing else. Its secret is in the path, because browsers send a cookie of 127.0.0.1 to every port of that host.
The cost is that a viewer needs admin credentials and a running command; there is no viewer role.

On the scheduler the pages call the API through Connect's in-process transport, so a follower relays to the leader with the existing code.

## Readability at 2,000 workers

One cell for each worker, about 11 px wide, grouped by operator: in the screenshot a silent operator is one run of cells. Blue shows fill, and every other hue an exception.
`ListChanges` pages newest first, but a stuck change is the oldest, so the API gained `oldest_pending`.
The first screenshots had a clipped axis label and nearly invisible bars for empty workers; no assertion would have found either.

## What it got wrong under faults

A review on a real cluster under faults found these.

| symptom | cause | decision |
| --- | --- | --- |
| "Disk used" showed 134% | Capacity omitted dead workers, and the bytes did not. A dead worker keeps its records, so after a repair each of its copies counted twice. `ChunkschedDiskFull` divides the same two gauges. | `GetStatus` sums capacity, used, listed and retired bytes in one loop over the workers that are not dead. The alert's expression needed no change. Adding the dead workers' capacity instead would hide that the survivors are filling up. |
| "Recent changes" was empty during a backfill | It took the 200 highest IDs, and dropped the pending ones. | `latest_ended` reads the history's queue backwards, in O(rows). Paging on until ten have ended would read the whole backfill, and would still miss an old change that has just ended. |
| A deletion looked like a publication | The table had neither count. | Columns for the kind, and for the chunks added and removed. |
| The link of site `eu` listed `eu-west` | Links used the search field, which matches substrings. The link of an operator had the same bug. | Links use parameters that match whole values. |
| A lost scheduler was one orange word | The remedy existed only for the diagnosis of an outage, and the proxy discarded a scheduler's 503 page. | `SchedulerInfo` carries the remedy, and `status` prints the same warning. Without a leader, the page shows the cause and the remedy from `ListSchedulers`. |
| The page of changes was a 404 | The proxy had its own list of pages. | One table of routes, and a test that crawls the pages through the command. |

The crawl fetches every link by HTTP, and renders one link of each kind in Chromium: 14 kinds, about a second each. A DevTools client could click instead,
but the pages have no script, so a click is a GET, and that would be one more dependency.

With one scheduler killed and one paused, the outage page took 6.0 to 6.9 s in three requests, at `heartbeat_interval=1s`.

Screenshots again found what no assertion did: nine equal tiles wrapped their captions, a new column squeezed the waiting reasons to four lines,
key ranges broke in the middle of a number, and 64 parts pushed a chunk's whole copies off the screen.
