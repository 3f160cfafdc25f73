# Tests edited late in 0.4.0

The edits to tests from 93bdb1ac to 8c2eb582, judged by reading alone. Their reader wrote none of them, and ran none.
[The check of the store](the-check-of-the-store.md#the-tests-that-those-changes-edited) and [the second look at access](a-second-look-at-access-and-commands.md) judge some others.

## Weaker

| Test | Edit | What it no longer holds |
|---|---|---|
| `links_that_lose_one_frame_in_a_hundred_depose_nobody` | It replaced [bug 3200](bug-3200-lossy-links-hold-elections.md)'s expected failure, which allowed no rise in terms in the first 15 s of loss | It allows six elections there, summed over six seeds, so one seed may have them all. It counts those that were won, and not terms. Its next 15 s allow no rise and no slow server, which is new. No expected failure keeps the first limit |
| `half_as_much_again_as_a_link_can_take_is_shared` | It was committed with 13 s to recover, where the aim is 10 | The code took 9 s before [turns](sharing-an-overload.md), and takes 11. So the limit admits a regression. [The limits](../docs/limits.md#overloads) state it, but no expected failure holds 10 s |
| `purge_moves_the_whole_archive.py` | 3bf0d415 raised its limits from 0.5 and 1.5 of the archive to 0.6 and 1.6 | The tenth is for each server's first trial of the store, at 5 MiB. But the second purge gets it too, and the trials could have been subtracted. A full rewrite, at about 3, still fails, and no check of the reports changed |
| `cut_off_from_a_far_shard` | It chooses a vehicle whose shard shares at most two servers with each shard of the receiver's site | It is narrower, with the same assertions and limits. Its premise was wrong for the old choice, since that server is meant to leave the routes. But that case is no longer run, and the commit does not say which change ended the race that had let it pass |
| `a_flap_sends_a_vehicle_to_one_server_of_a_cold_site_or_per_packet_to_all` | Its vehicle has 0.3.0's firmware | It is as strict about the router, since a copy from another port may rightly reach another server. But it no longer shows that today's firmware goes through a drill's flaps with no handshake |
| The storms of tails | c758a1d4 took out the forced rekey after each restore | Rekeys now come only at random. [Its entry](tails-in-the-store.md) gives reasons for three other easings of these new storms, and none for this one. It has since been put back, and found [bug 3602](bug-3602-a-backup-in-another-store-counted.md) |

Bugs 1281, 1282, 1560, 1561 and 1963 left the README's known issues for [the limits](../docs/limits.md), unfixed. Each keeps its expected failure.

## As strict

| Test | Edit | Why |
|---|---|---|
| `every_call_in_a_bad_state.py` | Before the upgrade is finalised, `/totals` and `/commands/relay` must give `NotFinalised` | Both calls are new and need version 4. It demands that one refusal, and excuses no older call |
| `lib/mqtt.py` | A thread drains the broker's log | At first it threw the lines away, which could only fail `broker_and_bridge_crash_together.py`. They are now queued, and that case waits for the same text |
| `reports_that_were_not_archived_are_refused_as_lost_…` | It tries up to 20 times for backups that list a flush which the store lacks | That was its premise. It chooses by the store's contents and not by the outcome, fails if there are none, and keeps its seeds and assertions |
| `store_keeps_its_promises_amid_faults.py` | It passes over `.minio.sys/tmp/.trash/`, after a first run found erased bytes there | It is as strict about what a request can reach, since versions and unfinished uploads are still searched. It does not show that the bytes have left MinIO's own disks when `erase --now` ends |
| `light_voters_are_sent_no_reports_…` | Light voters hold no piece of a flush | The design changed. It still counts each voter's pieces exactly, and a new test covers parity |
| `copying_bucket.py` | The flaw `one-tag` became `tags-by-length` | Those tags are harder to tell from hashes |
| The two tests of dark sites, in `paths.rs` | 360 ms became 300, and 600 became 400 | They are stricter |

The range's other removed assertions were moved, reworded or are judged in the two entries above. No test gained `#[ignore]` or `#[should_panic]`, and no line left a file of `cases`.

## Two later edits

A second reader, who wrote neither, judged these and ran them.

| Test | Edit | Verdict |
|---|---|---|
| `few_open_files_end_a_server.py` | 00c03402 begins its limits two above the descriptors that the server holds, and not at 26 | **It could have been weaker, and is mended.** The bug needs a try that opens the storage and cannot listen. In one run the limits went from 31 to 41, and 37 to 40 were such tries. But a count that is taken before the server has closed its files would begin beyond them, and pass. The case now gives no verdict unless it has met one |
| `log_reader_stops.py` | daa3f483 and 8a96d6f1 fill the log with an enroller's refused calls, since an admin's now go to the audit log | **As strict.** It makes as many calls on one connection, each must be answered, and it still fails unless the metrics count a dropped line. An admin's `revoke` is still made with the pipe full. The metrics are now read on a new connection, which asks no less |
