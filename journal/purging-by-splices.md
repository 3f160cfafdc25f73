# Purging by splices

**The problem** (bug 3024). A purge read each archived part, wrote it again, uploaded it and read it back. That was 15 MB/s of archive for each server, so a year of a busy server's history took 120 days.
Five years at a million reports a second on 30 servers are 650 TB a server, and a large fleet has an erasure in every shard every day.

## The options

A full part is 314 MB, in 580 row groups. A vehicle is in one of them, in every segment of its life. A purge for nine days' erasures must therefore change three row groups in each of 2 million objects a server.

| Option | Servers move, for a part | Verdict |
|---|---|---|
| Write it again | 940 MB | Kept, for small parts and for stores that cannot copy |
| Patch it where it lies, and keep all offsets | 60 MB or so, by arithmetic | S3 takes no piece under 5 MiB, so each change drags in nine neighbours, and so does the header |
| **Send all that changes in one first piece, and have the store copy the rest after it** | 17.7 MB, measured | Built |
| Leave alone a part that has no erased report | Nothing | Not built. With nine erasures, 3% of parts have none. An object's name says how many erasures it lacks, and sweeps, fences, restores and the table all go by that. Such a part is spliced with no change, for 16 MB |
| Group old history by vehicle | 0.1 MB on average, by arithmetic | Not built, but see below |

**Grouping by vehicle is the only option whose bill is level.** If a shard's month were sorted into objects of 20 vehicles, a purge would replace nine objects for each month, and not all 35,000.
It lost for now because a segment would no longer have three parts, which the manifest, reads, salvage, restores and the table all assume. It also takes an external sort of 11 TB for each shard each month, and makes an old span of the feed cost its month.
Splices meet the deadline, and leave the bill for earlier versions as it was.

## What a splice needed

- **Row groups that move.** A row group's index has absolute offsets. But it lies straight after the last page, so a reader can work out how far both have moved. No index changed its format, and parts from any release can be spliced. Only the header's version is new.
- **A checksum for an object that nobody has read.** The manifest had the XXH3 of all its bytes, and the voucher their BLAKE3. For a splice both are of the header, and count only if every other byte matches the checksums that it leads to. A writer to the store who can forge XXH3 could now alter an unlisted splice, as it always could a listed object.
- **A check that moves nothing.** To read the new object back would cost a third of what the old way did. To trust the copy would let the original go unchecked. So a server in another site has the store copy each range from both objects into an upload that is then aborted, and compares the ETags. The store works three times as hard for that.

## Wrong guesses

- **That an ETag is a hash of what was copied.** SeaweedFS 4.48 gave one tag for three different ranges, which lay in one chunk. Our first control, that two different headers get different tags, passed there. Now a server copies `abc` out of a harmless object, and believes tags only if it gets RFC 1321's digest.
- **That checking the new object's length was enough.** With a mock that overlooks the range, the bad copy was deleted at once, and 320 erased reports stayed in its earlier version. The same trial now keeps such a store from being asked.
- **That reading ahead would help the check.** It read 246 MB of a 146 MB folder, and now reads 150.
- Row groups that only fill the first piece were sent in reverse, and so had to be read back. In order, the store compares them: 34 MB read became 22.

## Measured

`archive/purge_moves_the_whole_archive.py` erases two of 1,200 vehicles from 146 MB, in three parts. Small parts gain least, since each sends 5 MiB. These leave out the 5 MiB with which each server first tries the store. The script's limits [were raised](tests-edited-late-in-0.4.0.md) to allow for those.

| Store | Read | Written |
|---|---|---|
| 0.3.0, on the mock bucket | 387 MB | 146 MB |
| MinIO of January 2025, with versioning | 21.5 MB | 18.7 MB |
| SeaweedFS 4.48, with versioning | 165 MB | 18.7 MB |
| A folder | 150 MB | 3.7 MB |

[The guide](../docs/performance.md#what-a-purge-costs) has a full part, and the arithmetic. With 1,389 vehicles in a part, as on 480 servers, the indexes are small, and three erasures moved 13.6 MB.
On a crowded machine, a shard purged 1.2 GB of 1,000 B reports on MinIO at 172 MB/s by its own timing, and read 55 MB. That purge was too short to show a limit.

Some storms now have short row groups, so that their purges are splices. 151 new ones with an archive and erasures passed, of which 70 made splices, 481 in all. The first 112 ran before the trial of the store was added.

## Does the promise hold?

The 30 days are a wait, the purge, and 8 for the bucket's earlier versions. A purge does not count as finished while the next has left earlier versions, so the wait cannot be under 9, and the purge has 13.

- **By arithmetic it does, on a bucket that hashes its copies.** At 17.7 MB a part, the 48 MiB/s that splices may use are 890 MB/s of archive, and 650 TB take 8.5 days. The server's limit for the archive is unchanged, and a quarter of it is left for new history.
- That needs the store to copy 2.7 GB/s for each server, in 48 requests at once, and to keep three quarters more. Nothing here shows that any store will. So each shard times its purges, and `status` warns at two thirds of the size that its own pace allows.
- It does not hold beyond 55 TB a server in a folder or on SeaweedFS, nor beyond 17 TB with some hundreds of erasures in each purge, which change most row groups.

The leader chose each next segment by a look at all of them, and every replica looked again as it applied the result. Both now pass over runs of 128 by their summaries.
Each replica still fetches the 2.5 MB of indexes of every new part, from a peer if one has them, and `status` counts the segments that are left one by one. Neither has been tried with five years of segments.
