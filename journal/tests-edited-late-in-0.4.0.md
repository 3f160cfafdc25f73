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

## From 244e1462 to 77efccad

A third reader, who wrote none of these edits, judged them by reading. No test gained `#[ignore]`, no line left a file of `cases`, and each new `#[should_panic]` is on a new test of a known issue.

### Weaker

| Test | Edit | Verdict |
|---|---|---|
| The recorder's judge, `repeats_an_erasure` | It excuses a 409 from `erase` | **Mended.** The API does give that to a repeat. But any earlier erasure of the vehicle excused it, even of one report. That erasure must now have taken at least as many |
| `testing/soak` | It erases a vehicle with `--now` in each cycle | **Mended.** Its limits are the same, it runs twice as long, and each erasure must succeed. But an erasure wipes the logs, so a leak of their files, such as [bug 2261](bug-2261-a-stop-on-a-slow-disk-leaked-log-files.md), could no longer add up. `--no-erasures` gives the former check, and has not been run at length. Of an erasure, the soak checks only the exit status |
| `rules/lost_spans.py` and `check` | A lost span that begins in 1970, for a vehicle whose root has split, is called "broken, as is known" | It is sound while [bug 3722](bug-3722-a-childs-lost-span-begins-in-1970.md) is open: the recorder itself still fails, and the promise is listed as broken. It would also pass a root that split only after the loss. Take it out with that bug |

The two mends have had no second reader.

### As strict, or eased for a sound reason

| Test | Edit | Why |
|---|---|---|
| `checker.py` | It follows a spoilt hash | The protocol has it. Only the exact hash is taken, once, after the loss, and in a session that the recovery named. No later ack may have the old one |
| `command_judge.py` | It excuses `no_such_command` for a result with no sender | The guide says so. It needs a loss, and nothing else known of the command since. A new rule fails the opposite answer, and both have forgeries |
| `command_judge.py` | It excuses `too_old` for a command that is `abandoned` | It needs a loss, and a later value of the same setting that was sent. A forgery holds the case with no loss |
| `forgeries.py` | The forgery of an expiry takes a report that cannot have expired | The old one could be true. The judge's rule is unchanged |
| The recorder's stage, readers and vehicles | Overloads, junk, guests and tails | Each acts only under its new option. The readers and vehicles draw no further random number without it |
| The three cases of totals, and their simulation | They expect `at_least` | They are stricter. `totals_of_a_slow_rollout.py` took any note, and now demands the exact words and exit status |
| `few_open_files_end_a_server.py`, `server_without_its_disk_hides_erased_bytes.py`, `spreadsheet_adds_only_its_new_rows.py`, the golden bytes and the storms of tails | Further checks, and the rekey again | They are stricter |
| The simulation's new sites | A root is confirmed only once it is witnessed | It follows the command's own new rule |
| `receiver/tests.rs`, the layouts' tests, `mock_kafka.py`, the test bucket and the browser's test | Helpers, new fields and a taller window | No assertion changed |
| `testing/ceiling` and `testing/failover` | Other cores for followers, and more variants | They measure, and judge nothing. The followers now share eight cores, so compare only figures from one version of the script |
