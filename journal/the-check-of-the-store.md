# The check of the store

Tails, backups that share a base, splices, spans of the feed and compaction from inputs were checked by a tester who wrote none of them.
It found bugs [3520, 3521](bug-3520-a-restore-dropped-its-tails.md) and [3522](bug-3522-a-restore-passed-over-ended-tails.md), which are fixed, and [3523](bug-3523-a-recovery-does-not-salvage-tails.md) and [3524](bug-3524-a-rotted-tail-is-not-noticed.md), which were fixed later. No erased report outlived an `erase --now` that had succeeded.

Real servers sent their first tail after four minutes, which is too slow for so many trials. So `tuning.tail_after_s` was added, and these runs set it to 2 or 4.

## What the guides promise, and what was tried

| Promise | Trial | Outcome |
|---|---|---|
| After `erase --now`, no disk, input, tail or object has the reports | `archive/store_keeps_its_promises_amid_faults.py` erases three vehicles under load, amid compactions, kills and inputs that are cut short. A kill also comes whenever an upload of an object is seen | Held |
| Every other report is still read, by a query, the feed or a span | The same, against the record of what was acknowledged | Held |
| A restore from the store alone has all that the metric said | The same, after a split | Held |
| What an earlier build stored opens, is purged, and is restored | The same, begun by commit 93bdb1ac and by 0.3.0 | Held |
| A missing or garbled tail costs only its own reports, and reads of those are refused | The first, a middle one and the last were spoilt, and so were all of a parent shard's | Held |
| Tails follow a move of the store, a roll and blackouts, and a restore in a pause says how far it goes | One run each. The move was tried with a copy and without | Held |
| `erase --now` names a store that has only tails | After `archive off`, after a move, and in a restored group | Held |
| An erasure that is not purged does not come back in a restore | With and without a pause | Held |
| Tails expire | In an open shard and in a closed one | Held |
| A kept backup keeps its base, and a bad base is never taken for none | 11,000 vehicles, through a failover, a purge and a fresh rekey. Each base was then garbled, and removed | Held. The restore stops, and names the file |
| Inputs give way on a small disk | 100 MiB disks were filled to about 60, with both holders of parity killed now and then. A vehicle was erased, and two disks were then emptied | Held in one run. In another `erase --now` had not ended after 150 s, and the feed was right. It was waiting for room. That was later repeated in four runs of four: the disks had 30 to 39 MiB free, and a 17 MiB piece needed 47. One was then given 200 MiB, and ended in 9 s. `status` said that disks were filling up, but not that the purge was waiting for that |
| The metric says what a disaster would lose | A tail was garbled while its shard ran on | **Bug 3524** |
| Reports that the store has are not given up | An unsafe recovery | **Bug 3523** |
| A rehearsal can run beside the group | The group purged, or archived, during the copying | **Bugs 3520 and 3521** |
| A restore says what it leaves out | Tails of an ended key | **Bug 3522** |

That first script ran nine times on a folder, once of them with light voters, and twice on MinIO with versioning. The largest run checked 890,440 reports.
Its first run on MinIO, which 0.3.0 began, failed only by finding erased bytes in MinIO's own trash, which no request reaches. It now passes over that one folder, and still searches the versions and unfinished uploads.
A kill is not a power cut, so only the simulation loses unsynced writes, apart from the inputs that the script cuts short. Nothing counted how many kills fell within a splice.

A restore does not ask about a shard's *last* tails if they are missing, since it cannot tell them from ones that were never sent. Only `REPORTS UNTIL` shows it, even for a shard that has split and whose children are whole.

## The tests that those changes edited

| Test | Edit | As strict? |
|---|---|---|
| `a_compaction_whose_source_of_parity_stops_part_way_…` | One disk keeps no inputs | Yes. It is about fetching, and no assertion changed |
| `a_compaction_that_fetches_is_counted_between_sites_…` | No server keeps inputs | Yes, likewise. A new test beside it holds the default to no bytes |
| `a_piece_that_was_replaced_just_before_a_durable_mark_…` | Its exact count of files includes the inputs | Nearly. A missing input could have hidden a spare, so it now makes its old count too, of the other files |
| `reports_that_were_not_archived_are_refused_as_lost_…` | It looks for backups that list a flush which the store lacks | Yes. That was always its premise, it fails if there are none, and no assertion changed |
