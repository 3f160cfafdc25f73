# Tails in the store

Bug 3029. A restore from the store alone lost one to three days of reports, since a report got there only when its segment was archived. The aim is ten minutes, by default.

## The design

A tail has a shard's reports at a span of positions, as three Parquet parts in one object, with a signed voucher beside it. A backup follows each round. The backup gives the sessions, and the tails give the reports, through the same `Holding` by which a restore takes them from disks.

- **It is due by age.** A round begins once some report has been in no object for four minutes. A timer would begin again at every failover. By age, an archive with a short `--after` also needs no tails at all.
- **The listing is the only record.** A name has the span, the entry at which it was made, that entry's run of the log, the count of erasures and the key. So the log and the manifest have no new field, and a new leader, a new store, an outage, a purge and a fresh rekey are one case: some positions have no tail that counts, and the leader sends them.
- **The store's own backup decides a deletion.** A tail goes only if that backup lists its reports as archived or expired, or can use other tails that have them.
- **A voucher is written last,** after the read-back. A leader that dies between the two leaves nothing that counts.
- **Flushed entries are held until they are sent.** Otherwise two of a segment's three parts would cross between sites again. From 16 MiB they go at once, and beyond 96 MiB they are let go, and read from the segment later.

| Option | Why not |
|---|---|
| Flush and archive every few minutes | The table would get 360 small objects a part each day from every shard, and local reads would end |
| Upload the log's entries as they are | It saves the encoding. But entries have commands' results, a purge would have to redraft them, and a new leader has no entries for what was flushed, so it needs Parquet as well |
| List tails in the manifest | A busy shard has 12,000 a day, and every backup and checkpoint would carry them |
| Rewrite tails from store to store in a purge | It is a second way to make one, for one to three days of history each fortnight |
| End a restored segment at every tail | Each split passes over the manifest, and the new group keeps those segments for good. It ends at most 256 a shard, so a damaged tail of a busy shard can cost its neighbours' reports too |

None of those was built. They lost on the arithmetic.

## What it costs

The measured runs are below. This is arithmetic, for a day, with random reports of 120 bytes and one shard a server. A tail takes 10 requests, one more for each 8 MiB, and 2 to delete it. A round with its backup takes about 20, and one more for each 500 tails that it lists.

| | 30 servers, 1,000,000 reports a second | 480 servers, 400,000 a second |
|---|---|---|
| Uploaded, and read back | 10.7 TB | 4.3 TB |
| Tails | 370,000 of 29 MB | 240,000 of 18 MB |
| Requests for those | 5.9 million | 3.6 million |
| Rounds | 11,000 | 173,000 |
| Requests for those | 0.8 million | 3.8 million |
| Backups' sessions, if every vehicle is moving | 0.3 TB | 0.02 TB |

The store keeps one to three days of them, and a bucket keeps their earlier versions for seven more. The leader encodes every report once more, on a thread of low priority. That CPU was not measured.

## What was run

`archive/restore_loses_a_day_of_reports.py` ran five real servers for 640 s, at 2,000 reports a second of 128 bytes, with the usual settings. A shard split, a server was killed, and a vehicle was erased from the tails. Then every server was killed, its disk deleted, and every report read from the restored group.

| | A folder | MinIO, with versioning |
|---|---|---|
| Lost | The last 160 s | The last 163 s |
| The most that the metric said | 244 s | 244 s |
| Reports that it had promised, and were lost or wrong | 0 | 0 |
| Erased bytes in any tail, or any version of one | None | None |

An earlier run, at 3,000 a second, had a quiet spell of 503 s with 1,509,000 reports on the folder. That wrote 188 MB, read as much, and made 806 requests of every kind, with footprints. MinIO's was alike.

`wrenfield-simulation --tails` loses every server twice under load, once amid faults, and holds the restore to what `status` had said. Ordinary storms that have an archive send tails after 3 s, and search them after each purge.
Seeds 0 to 99 of the first kind passed, and the 25 ordinary seeds up to 122 that have an archive. Of the storms of restores from disks, one was run with tails, and passed.

## Wrong guesses

- **One backup to wait for.** Each round moved that on, so while rounds came faster than backups, `status` went on growing though the store was current. A backup also rested for up to 10 s first. A storm saw 34 s where it allows 30. Each round now has its own, and the rest is the short one.
- **Any tail of the old group holds up a restored group's purge.** One that was made after the erasure does not.
- **Three faults of the new storm itself.** It let the simulated store garble the restore's own copies, which rightly stops a restore. It deleted the old group's folder 1.5 s after the power cut, though a request takes up to 3 s. And it allowed 90 s for objects that a wrong mount had hidden, which an archive age of a day rechecks after 300 s. No limit on what may be lost was changed.

## What is left

- A pause sends no tails, so a move of the archive is as exposed as it is long. The metric and the alert say so.
- An unsafe recovery [salvages from tails](bug-3523-a-recovery-does-not-salvage-tails.md) only [as far as they have no hole](bug-3600-a-segment-that-tails-have-in-part.md).
- A restore cannot take a tail that is later than its backup, and [writes it to `left-behind/`](bug-4082-a-restore-dropped-reports-that-tails-had.md).
- A tail that rots [goes unnoticed](bug-3524-a-rotted-tail-is-not-noticed.md) for up to a day.
- A purge sends every tail again, from segments, so those parts cross between sites once.
