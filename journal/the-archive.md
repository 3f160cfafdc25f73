# The archive

History on the servers' own disks grows for ever, and so does the time to rebuild one. We wanted old history in an object store, with the same
guarantees for readers, and with no ack ever waiting for it. [The guide](../docs/archive.md) says what it does. This says why.

## One step, not two

Redpanda uploads a segment as soon as it is closed, and deletes the local copy much later. We upload only when a segment is old enough to be
dropped, and commit both facts in one log entry. With two steps, the deletion would rest on a check made a day earlier, and could happen in the
middle of an outage. The price is that the archive lacks the last day, which will matter when it is used for disaster recovery.

Archived segments are a prefix of the manifest, and never change. That makes collecting garbage safe without a clock or a lock: an object that
is not named, and whose flushes are covered by objects that are, can never be named later. Orphans still wait an hour, as slack. Our first rule
was simpler, and deleted every unnamed object behind the last archived segment. A review showed that after a write-off such an object may be
the only copy of a lost part.

## What the read-back has to prove

The issue asks that a server in another site read each object back. We compared checksums, and thought that this also showed the store to be
shared. **The simulation proved it does not.** Give every server a folder of its own, as when a mount has fallen off. Server 2 uploads, server 5
finds nothing, and the leader tries again with other servers. Soon server 5 has uploaded the object too, and on a later try it reads back its own
copy. The entry committed, and the check of copies failed at the next deletion. An upload now leaves a small receipt with a random name, and the
read-back counts only if it finds that receipt. It costs three small requests an object.

The uploader reads its file through the checksumming reader, and checks its fingerprint against the seal. Otherwise a part that had rotted would
be verified against itself. `object_store` does not sync files in a folder unless asked to, so we ask.

The independent audit then found the case that a receipt cannot catch. If the folder goes away where servers still share the place, they made
it again, verified their uploads there and deleted their pieces. A remount would have hidden the only copy. `archive set` now marks the folder,
and nothing read from a folder counts unless the mark is there. The audit also found that `inspect` left out a shard whose history had been
archived since its last checkpoint. Our own tests had never inspected a disk without also giving it the archive.

## Changing stores

A check that the new store has every object is stale as soon as one more upload commits. So settings have an epoch, which each shard commits
to its own log, and an upload counts only under the epoch that it began with. `archive set` pauses, waits for every shard, checks, and switches.
We considered keeping a list of stores, with each segment naming its own. No change could then strand anything, but no store could ever be left.

Credentials are not in the directory. That would have been the easy way to spread them, but it would also put them on every data disk.

Three holes were found by review, and each is closed. `recover` kept a URL that a thief had planted. A server that had held archived history was
never allowed to discard its replica. And an operator whose store was gone for good could never name another.

## Reads

A part's reader makes eight small reads for one lookup, and a request to a store takes tens of milliseconds. Blocks of a fixed size would
need no change to the reader, but a row group straddles up to three of them. Instead the reader says which row group it is about to read, and
that is fetched whole. A lookup is then three requests: the header, the root index and one row group. A cache of 32 MiB serves the next page.

At first there was no index of where each vehicle's reports are. That made some vehicles impossible to query, and
[there is one now](finding-archived-reports.md), which also spares the first two of those requests.

A lookup first runs with the archive forbidden. Only if it needs the store is it run again, on a thread of its own. So a silent store holds
none of the threads that read local history.

While the store was failing, reads at first failed at once, until a background check succeeded. The drill then failed its audit a second
*after* an outage had ended, because the check was still waiting out a timeout. A read now gives a failing store 300 ms to answer a ping.

## A full disk

An archive is the obvious cure for full disks, and at first it was none. Small segments wait to be compacted before they are uploaded, and a
compaction needs room. The story `a_group_that_fills_up_resumes_once_it_has_an_archive` hangs without the rule that a segment which has waited
long enough goes as it is.

## The drill's S3 server

The drill must start a store on a machine with nothing installed, and `up` must build nothing that only a test needs. They are one binary.

| Option | Why not |
|---|---|
| Embed `s3s-fs` | `up` would build it, `s3s` and their dependencies |
| The same behind a Cargo feature, or in a second binary | `wrenfield drill` would not run this workload after a plain build |
| A folder | It cannot accept connections and answer nothing, and the S3 client would go untested |
| Nine calls on `axum`, which the binary already has | Chosen: 275 lines, and no new crate |

It checks no signature, so it is no evidence that we speak S3. The same test runs against SeaweedFS in `.ci/run` for that. We have not run
against Amazon's own.

## Evidence

A fifth of the simulation's storms have an archive, which goes down, refuses a server, garbles uploads or is not shared. Requests reach it even
after their sender has died, and orphans are deleted with no grace. We planted three bugs. Ignoring the checksum and deleting uploads that
were not yet committed were caught at once. Ignoring a pause was not, because the simulated copy of a store took no time. It now takes 10 s, and that bug is caught too.

The figures are in [performance.md](earlier-figures.md#with-an-archive).
