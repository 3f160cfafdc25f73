# Names, and every vehicle's latest report

**The problem.** Tried as a data team would, the feed gave only session ids, and the names were in the folders of whoever had enrolled each vehicle. "Where is
every vehicle?" had no call. It would have taken a query for each of 2 million, of which a busy server allows 500 a second. The aim was 30 s, at no cost to a report.

Only the chosen options were built. The figures beside the others are arithmetic.

## Where names live (`09d64ca`)

| Option | Why not, or why |
|---|---|
| In the directory | Each of its entries is the whole directory, and 2 million names are over 20 MB |
| A column in every segment | It costs every report, and a vehicle that is registered late would have reports with no name for ever |
| In the leader's session | That is exactly one cache line, and every report looks it up |
| **A table of its own in the shard's checkpoint** | Splits, fetches, backups and restores already carry the checkpoint. A flush that names nobody shares the last one's table |

The checkpoint is written at every flush, so the table is saved without its ids, which are hashes of the names and are worked out again. A test holds names like
`van-104233` to under 5 bytes each.

The first design said that a name proves itself, since the id is its hash. That is only 48 bits, for which an enroller could find a second name. So a name
is taken only together with the key that the session is registered with, and the first one stays.

## Latest reports (`afde9e2`)

| Option | Why not, or why |
|---|---|
| Keep each one in the session snapshot | It adds a report of about 110 bytes to each row of 67, which all five replicas write at every flush, whether or not anyone asks. Erasure and expiry would have one more place to reach |
| Leave it to a consumer of the feed | It cannot know of a vehicle that was parked before it started, unless it reads all history |
| A lookup for each vehicle that is not in memory | Just after a flush that is nearly all of them |
| **One scan for each part of a segment that a page needs** | A session already records the second at which it was last heard, and that names the segment. Nothing is written for it |

It is the feed's scan, given a list of keys between which it may seek. A page that still lacks some reports travels on to the shard's parent, and the server that
was called only passes it along. A span of dates goes the same way, and on disk it borrows the lookup for expiry: "the first report that is not before this position".

## What it gives

A drill at `afde9e2`, with 2,000,000 registered vehicles on 15 servers in 5 sites, each reporting every 20 s, and a tenth of them parked from second 20. That is a quarter of the
full rate. It was a development build with its disks in memory, on one machine of 32 cores whose load was 150 to 175. Each row is one run.

| | Seconds |
|---|---|
| `wrenfield vehicles --json`, before any was named | 1.0 |
| `wrenfield register` of all of them | 25.4 |
| `wrenfield vehicles --latest --json`, which printed 685 MB | 2.6 |
| The same, 3 s after every shard was made to flush, so that most were in segments | 3.8 |
| The same again | 3.6 |
| One `curl` of `/v1/vehicles?latest=true` as a stream, through one server | 4.6 |

Each listing had all 2,000,000. Every report was acknowledged, and the worst second of the whole drill had a p99 of 80 ms.

Not measured: cold disks, distance between sites, or parked vehicles in the archive. A page waits for its scans one after another, and each archived part costs it at
least one request, so a fleet whose parked vehicles lie in thousands of old segments will be slower than this.

## What we got wrong

- **"Between" from the first report dated `since` to the first dated `until`.** After clocks have once been an hour fast, both are the same report for the next
  hour, and the answer is empty. The calendar now gives the shortest run of positions that covers every time those dates came. This was caught on paper.
- **A disk that cannot give a report is "unavailable".** The simulation passed, and the test of real processes failed 5 times in 6. We blamed a flush that was not yet durable, and
  the test that we wrote for that could not fail. The cause was a failover: a new leader reads nothing from a holder until it has heard from it. An ordinary query is simply
  asked again, and now a page is too. Only the archive is given up on.
- **One bucket for all queries.** A page counts as 100 of them, so on a busy server one reader of the list would have kept every other reader waiting. Pages have their own.
