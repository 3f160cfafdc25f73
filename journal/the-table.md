# The archive as a table

## The problem

The archive was Parquet, but only a set of files. An upload that a compaction overtook left a second copy of its reports for an hour, so our own guide told readers to count
distinct sequence numbers. A query had to list and open every object, of which the full fleet makes about three million a year, and could lose one to retention as it ran. No row had a name.

The shards' backups already say which objects count. So the work was to say the same thing in a form that other people's tools read. We chose Delta Lake because it needs no catalog, and lists files that exist already.

## Who writes Delta's log

Our rule is to use a library for all but our own idea, so we began with the two that there are. The binary had 315 crates.

| Option | Crates that we lack | Why not |
|---|---|---|
| `deltalake-core` 2.0 | 83 | It needs Rust 1.100, and we build with 1.95 |
| `deltalake-core` 1.1.5 | 80 | Also second versions of `parquet` and `object_store` |
| `delta_kernel` 0.30, with Arrow | 50 | With its dependencies it took 8.7 minutes of CPU and 1.7 GB to build, unoptimised. Its files go in and out as Arrow batches |
| **Write the actions ourselves** | 0 | Chosen. It is 570 lines |

Either library meant a second program in a workspace of its own, which builds the server's crates again and must be kept at the servers' version, since it reads their backups.

What decided it was `VACUUM`. The table's root has to be the group's folder, or its paths would not be relative. On a trial table of the ordinary kind, `deltalake`'s full vacuum, with its default settings,
**deleted an old file in `backups/`**. It would take an object that the table has yet to list in the same way. We tried three guards:

| Guard | Readers | `deltalake` as a writer |
|---|---|---|
| None | All three read | Vacuums, optimises and deletes |
| The feature `vacuumProtocolCheck`, and one of ours | Polars refuses the table | Refuses all three |
| **A writer feature of ours, `wrenfieldArchive`** | All three read | Refuses all three |

A library that follows the protocol must refuse to write such a table, so it could not be our writer either. The table also tells `VACUUM` to spare files for fifty years, for a program that does not check.
The price is that the protocol is ours to get right. DuckDB, Polars and `deltalake` read the result in CI. Polars reads the log through `deltalake`, so they are two opinions at most.

## One rule for deletion

A shard's hold is every object that any version in the log has. So the keeper needs no state but the log: to let go of an object, it deletes the versions that have it. Delta's own way is tombstones with
dates, and a log that outlives its files. With ours, a version that can be opened can be read.

Erasure needs no more than that. Once a purge has rewritten a whole shard, the keeper deletes all earlier versions without their usual hour's grace. Doing so at each rewritten segment would be simpler,
but a purge can take days, and would fail long queries throughout.

## What went wrong on the way

- **The log was cut at a checkpoint as soon as that checkpoint's commit was old.** But a reader of the latest version may have listed the log a moment before the checkpoint was written. We found this by
  reading, and the checkpoint itself must now be old.
- **Empty parts defeated skipping.** A third of a quiet shard's sessions may have no report, and a file with no rows has no least and greatest values, so DuckDB opened each one. A made-up range would do for
  skipping, but some engines answer `min()` from those values. The table leaves such files out.
- **A keeper that kept being killed made no progress on SeaweedFS.** It remembered the empty parts only in memory, and so began by reading 819 footers again, always from the first shard. After 1,693 kills
  some shards had not been reached. A part's length now says that it is empty, and each round takes the prefixes in a new order. The same test then passed.

## What it gives

The first version is `20c82cb`.

`examples/table/check` spoils every file that a filter should skip, and then runs the filter in each reader. In its small group on SeaweedFS, one vehicle needed 2 of 212 files, and the last second 14.
Children divide a shard by an id's low bits, so their ranges overlap: a filter on a vehicle reads a third of the files of its prefix, and not only its own shard's.
The check fails, as it should, with a keeper that holds nothing and with one that ignores purges.

For size, we wrote a log of a million made-up files, which is four months of the full fleet, to a folder in memory. These are single runs of a development build on a busy machine.

| | Time | |
|---|---|---|
| The keeper reads the commits, and writes a checkpoint | 15.6 s | 643 MiB of memory. The checkpoint is 33 MB |
| It starts from that checkpoint | 3.0 s | 591 MiB |
| `deltalake` finds one vehicle's files | 2.3 s | 695 of them |
| DuckDB plans a filter on time that matches no file | 2.5 s | With four threads |
| Polars does the same | 12.3 s | |

So the keeper needs about 2 GB for each year that the full fleet keeps, and every query pays some seconds for each million files. Larger objects for old history would mend both. We have not run it against
480 real shards, or a store with a real network's delay.
