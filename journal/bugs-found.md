# Bugs, and what found them

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Simulation, seed 40 | A shard had no leader for 7 s after all five replicas were back | When a quorum is all five, any second candidate spoils the term. Pre-votes were granted to everyone, and each spoilt term lengthened the timeout | A pre-vote, asked for or granted, holds off weaker claims for 300 ms. Pinned by `two_replicas_that_time_out_together_...` |
| Simulation, seed 472 | A key was accepted 11.5 s after its period's end | After a blackout with wall clocks stepped back, the next period's key, collected ahead, was still good | The step at which periods begin changes with each era ([who-decides-the-epoch](who-decides-the-epoch.md)). Pinned by `a_key_collected_ahead_does_not_outlive_...` |
| Simulation, seed 4707 of 10,000 | Reports expired early. Behind that, **a dead key was accepted**: group time had fallen behind by the length of a pause | A server answered "what time is it?" in a frame whose header was stamped before it was paused. If it then died, everyone kept the old time, in the old era | The answer carries its own reading. The story `a_server_that_wakes_from_a_pause_...` had a key accepted 32 s after its end |
| Simulation, seed 9562 of 10,000 | A shard had no leader for 12 s after a blackout, with 2% of frames lost or late | When a quorum is all five, one lost frame in eight wasted a term, and each wasted term lengthened the next | A candidate repeats its request every 200 ms to voters that have not answered. Pinned by `one_lost_vote_after_a_blackout_...` |
| Simulation, 11 seeds of 10,000 | A new server never joined, and its drain never ended | A repeated `add` was refused for good because a drain had overtaken it. The control leader's draft that held both was then lost | A repeat is the same `add` whether or not the server is draining |
| Storage's test that flips every byte of the log | The server would not start | A flipped compression flag | See [log-and-damage](log-and-damage.md) |
| Storage's tests | One log's entries were handed to the reader of another | `raft-engine`'s cache is per thread, not per engine | See [log-and-damage](log-and-damage.md) |
| Fuzzing the log's files | A server aborted at every start, out of memory | A flipped bit in a header field that no checksum covers, in a file that a crash had left open | See [fuzzing](fuzzing.md) |
| Reading the design as an attacker | One address could starve handshakes; a vehicle could draw more bytes than it sent; a removed server was believed by a wiped one and by operators | See [attacking-the-design](attacking-the-design.md) | A share of the queue for each source; a stricter test for copies; `revoked.txt` |
| Simulation, 5 of 1,500 seeds | A feed reader was not told that reports had expired before it read them | A leader that had applied nothing gave back a cursor at time 0, which means "the oldest kept" | Every page moves the cursor off 0 |
| Reading the server as an enemy, then a simulated story | An idle group whose wall clocks came back from a blackout a day behind expired an acknowledged report within 30 s, though reports were to be kept for 60; with short periods it acknowledged nothing | Group time resumes from the latest time in a shard's log, and an idle shard logs nothing. Meanwhile the control group had gone on erasing seeds and raising the age limit | Time also resumes from what the directory proves has been reached |
| Asking why the simulated operator had to accept "too many rekeys" | 20 forced rekeys used up a period's 200 steps | A rekey is repeated while any shard is down, and shards remembered only 16. With more than that unfinished, each repeat was taken for a new one | Shards remember 256, and the simulation fails on a refusal that was not earned |
| Reading the server as an enemy, then a unit test | After every 16th blackout, a key collected ahead of it was accepted again for the 8 s around its period's end | The first step wraps from 15 to 0, and any step above the first was accepted | Above the floor, only the first step is |
| Reading the server as an enemy, then a unit test | A cursor from another group, part way through a window, was told to try again for ever | A window that ends after the last report was always taken for a later leader's | Once a quorum has confirmed the leader, it is refused as foreign |
| A test on real processes, once | `status` showed a replica on a server straight after `drain` had finished | The control group's answer outran the directory to the server that had asked | A change is done only when that server's own directory shows it. A simulated story now fails without this |
| Simulation, seed 375 | A vehicle heard nothing for 11 s from a group whose shards all had leaders | Its route led to three retired servers in turn. Peers fall silent towards a removed server, so one that is not told goes on looking healthy for 2.5 s or more | A draining server declares itself unhealthy, so routes leave before it is removed |
| The planner's tests | When sites shared a location, a dead leader's successor was chosen from the lowest-numbered site, not from home | Home tied with the others | A site is nearer to itself |
| Reading the engine's recovery | A server would panic at every start | An older log file cut exactly between two batches reads as sound, and leaves a hole in the entries | Only the newest file may be short. What follows a short one is set aside, as on an old disk |
| A test that retires every founder | A server added afterwards never became healthy | It knew only the founders' addresses, and nobody sends a frame to a server that holds no replica | The control leader hails members that have not checked in |
| Reading the handshake path after starved drills | Overload made more handshake work | Each retry of a queued hello was worked on again, and a leader with a full log refused hellos after their curve work | Copies of a hello in hand are dropped, and a hello needs no room in the log. The gain was not measured |
| Reading `remove` | A retired server said only that it was cut off | Peers stop speaking to it the moment that they hear | `remove` tells it, if it was drained first |
| `overload.toml` | The driver made 9,354 reports too many, and bunched the later ones | 200,000 changes of pace take several turns, and meanwhile schedules ran on at the old pace | No schedule passes a step that has yet to be taken |
| `storm.toml` | Acks fell to a quarter at the rekey, and most vehicles then had to handshake | Very likely the drill's own router, which had one thread | A thread for every 25,000 vehicles. See [fault-runs](fault-runs.md) |
| Reading the drill for ways to pass unfairly, then a test | A drill that was suspended until its drain had ended **passed**, with no report due | The judge knew only of the reports that the driver had made | At the end the driver records all that should have fallen due |
| The same | A stopped server's messages could all go uncounted | Its counters were read once, with 100 ms to answer | They are also read 2 s before |
| [The audit](audit.md), finding 5 | With three replicas removed from two sides of a partition, `status` said that an election "takes about a second", and the shard was stuck for good | It named only silent voters, and a removed one is not waited for | It names the loss, and `write-off` accepts it. See [losing-three-replicas](losing-three-replicas.md) |
| Reading how a server stops | A server that was stopping, or whose disk had failed, waited out the 10 s timeout of a copy from a stalled peer. A copy from a server that had just been removed went on | Only the copies that it was giving were cut off | So are those that it is taking |
| Reading recovery beside `Replica::new` | Nothing seen. A log that had silently lost later writes could have had replaced entries applied as committed | Replication drops a log whose commit index is beyond its end, but recovery always lowered the index first | It does so only where it has itself cut the log back |
| [The audit](audit.md), finding 7 | After a write-off, a key that a later handshake had ended worked again in the next period | Only the current period's keys were given up, and the handshake was among what was lost | Every write-off is a fresh rekey too. See [losing-three-replicas](losing-three-replicas.md) |
| The same, finding 8 | A write-off undid a `rekey --fresh`: the old series worked, vehicles with the new handshake key were locked out, and another `rekey --fresh` was refused | The directory went back a series, and the group took only the very next one | The same, to a series beyond any that the root has signed. Any later series is taken |
| The same, finding 9 | `rekey --fresh` sent its seed to a written-off server that had been restarted, and waited on it for 90 s | `write-off` had been interrupted before it updated `revoked.txt`, and a command stayed with any server that answered | The file is updated first, which no test interrupts. A command moves on from a server that is out of touch |
| Asking what else a write-off loses, then a test | Reports expired by an age that had been lifted | Only the lost servers knew that it had | A control group that is short turns retention off |
| The same | A server that only the lost had known of brought their directory back | Its version was higher | The series is compared first |
| Asking whether a failure of the write-off simulation was really its own | Nothing seen outside it. A survivor could have installed a lost server's checkpoint just after a write-off, and differed from the others for good | A fetch saves a checkpoint, and then asks each peer for a later one. While it waited on the dead, it showed as no copy at all | It shows as a fetch, and `write-off` refuses until it ends. The first is tested, and the refusal is not |
| 480 servers on separate machines | A few vehicles waited out a whole flap | Very likely, their server could reach none of their shard's five replicas, and had no other way to try | It then goes through a neighbour. See [the full size](the-full-size.md) |
| [The audit](audit.md), repeated | In a quiet group, a vehicle with one packet in flight could send only ten a second, and never drained a backlog | Leaders there had just been made to propose every 100 ms | They propose every 25 ms while any session reports twice in a second |

**A bootstrap could found nothing.** A server makes its replicas in its first turn, and answered a call that was already waiting before that. It
then offered no founders, and a shard with three such servers never began. One calm simulated world in 300 met this, when a start fell on the very
millisecond of the operator's call. The first call now makes the replicas.

**A write-off gave up reports that were acknowledged after it.** While a written-off server is still among a shard's holders, its leader commits
as lost any part that no inventory shows. But a leader applies a flush before any inventory can tell of it, its own included. That was excused only
if every server of the target was up to date, so with one of them removed or catching up, each new flush was declared lost while it sat in three
logs. All twelve vehicles that reported during a repair on real processes lost history, and a simulated shard lost 33 s of it in a row. `status`
could likewise say for a moment that no server had the newest flush. It was found by asking what a survey sees just after a flush. The stories of
write-offs had kept their vehicles quiet, or added all three servers first. A flush is now unreadable only once the leader and every server of the
target that reports have applied it.

**After a write-off, a sweep deleted the only copy of archived reports.** An object that the manifest does not name was deleted once other objects
covered its flushes' numbers. Survivors that are behind the archive use those numbers again for other reports. With two survivors restored from
backups, all six objects that they had not heard of were deleted, and `write-off` had said that "no flushed history is lost". No test had combined
the archive with a write-off. Orphans now go only by retention once a group has had one, and the command claims only what the survivors can know.

**Both survivors of a write-off kept going out of service.** A piece that is being rebuilt was written to a file named by its fingerprint. When the
survivors are the two holders of parity, every part is lost, and every segment's new parity has the same fingerprint. The two repair threads then
shared one file, and one's rename failed, which a server takes for a failing disk. The simulation has no files, and no process test had lost all
three parts of several segments. The file is now named by the piece as well.
| [The audit](audit.md), with every founder replaced | `feed --follow` stalled for good once all the servers that it had started with were gone | It read its list of servers once. No test had a follower outlive them | It watches the directory, and turns to other members when those that it knows fail |
| Reading the archive's sweep | **`status` advised writing off intact history** when a store showed nothing for a while, and `write-off --history` then gave it up for good | An empty listing was taken for lost objects. Only folders had a mark, and it named no group. Tests had removed single objects, never all | Every store holds the group's own mark, and one without it is unavailable. The advice says to check the store first. Pinned by `a_bucket_that_shows_nothing_...` |
| Archiving after a write-off, on real processes | A backlog went to the archive uncompacted, and `compact` hung on a healthy group | Once the archiver's wait for a compaction had run out, it never began again, and each small upload cancelled the next compaction. No test had held one up and then let it go | A wait that runs out releases one compaction's worth of flushes. Pinned by `a_wait_that_runs_out_...` |

**Retention deleted reports before their time.** Seed 7200887 at `40f9010` left an acknowledged report on no disk and not in the archive. We suspected
the archive, which was failing throughout. In fact the report had expired, 29 s into an age of 30, after a blackout from which most wall clocks came back an hour fast.
A blackout is meant to age nothing, and a shard learns of one from the entry that names the new era. But three callers drafted commands with a bare reading of the clock,
and without that check. Here a change of redundancy was logged first, so the hour was counted as time that had passed, and a blackout of 18 ms was recorded after it. A
story then lost reports that were seconds into an age of two minutes. Asking how else the two could part found a second way: the era changes while an entry is half filled.
A command can now be drafted only with a value that the check makes, and a new era re-dates the open entry. Pinned by `a_blackout_ages_no_report_whatever_...` and
`a_jump_of_group_time_in_the_middle_...`.

**A segment was sealed on parity that was about to be spoilt.** One storm in 3,000 (seed 12840 at `59d1cba`) left a report that would not have survived two lost
disks. It needs two builds that encode a part differently, as in a rolling upgrade. While a part's holder was away, the leader took another server's file of
it as the standard, and ordered the parity made again to fit. The holder returned, the segment was sealed on the parity as last reported, the order was then
carried out, and the whole copies were deleted. CI's 400 seeds had never met it. A file is now replaced only to fit parts that their own holders have. One
case remained: that holder also loses its disk or its place while such an order is on its way. A task now stops once its server has applied a seal of other parts
(`a_task_that_is_under_way_never_replaces_...`). **Still open:** one that finishes in the round trip before that seal arrives leaves one piece wrong until the next
inventory has it repaired. To close that, the log would have to name the parts before any file is replaced. The case is in `docs/limits.md`.

**Old holders let go while the third copy was not yet synced.** Seed 13481 at `23c1e1f`. A move ends once an unsealed flush is whole on three of the new servers, and
a log counted as whole once its replica had applied the flush. But a replica applies what others have committed before its own slow disk has it. For that moment,
two lost disks and a power cut would have lost reports. Inventories now say how far each log is synced. The fix changes the seed's timing, so it is pinned on the survey
itself, by `old_holders_are_needed_until_three_new_ones_have_synced_...`.

**A piece that could not be read counted as held for ever.** Only `EIO` was taken for damage, and ext4 and XFS answer `EUCLEAN` for a corrupt extent tree.
Queries failed beside four sound pieces, `compact` hung, and the server could not start again. Our tests had only flipped bytes and removed files. The list is now of the few errors
that are *not* the file's fault. Setting every unreadable file aside would have been simpler, but one wrong `chmod` on three servers would then lose history until someone
renamed it all back. So the file stays, counts for nothing, and is tried again. Pinned by `a_piece_that_cannot_be_read_for_any_reason_...` and `history_that_three_servers_could_not_read_...`.

**Full disks and one damaged part stopped a shard for good.** The repair needed room, nothing was deleted while any of the shard's history needed repair, and the upload that
would have made room needed the damaged part. Deletion is now judged for each segment, and any server can decode a part as it uploads it. The read-back only compares the store with
what was sent, so a decoded part is checked against the seal's fingerprint on its way (`a_part_that_decodes_to_other_bytes_...`). That cured real processes, and the story that we wrote for it still hung.
It had found a second circle: whole copies fill a disk, they go only after a seal, and the seal needs a piece of parity for which that disk has no room to spare.
We let such a piece use the reserve, which is the only cure without an archive. The story then passed, until an unrelated change
of timing left the disk with no reserve to use. So the archive no longer waits for a seal either. Pinned by `a_group_that_fills_up_and_then_finds_its_oldest_parts_damaged_...`
and `history_is_archived_while_the_holder_of_a_part_is_away`.

**A new leader let copies be deleted before it had heard of any.** `is_protected()` asked whether any *readable* segment was short of copies. To a leader that has only its own
inventory nothing is readable, so it said yes, and the inputs of a compaction could go while they were all that was left. Orders now list the flushes that have not been
shown to survive two lost disks, which for such a leader is all of them. Pinned by `copies_are_deleted_only_of_segments_...`.

**A stated limit was false.** `docs/limits.md` let any number of former voters come back empty. That is true of the log, which is all that the model checks. But a replaced voter holds
its pieces until repair has remade them, so two of those and one present voter lose history. `status` did say that no further disk could be lost. We could have made votes wait for history, but
a shard would then run on three voters for the hours that a repair takes. We changed the page.

**A revoked credential was served once, at a server's start.** The audit saw it in 1 restart of 12. Our first guess was that the loop checked callers against a list one turn
old, and mending that changed nothing: 28 restarts of 96 still leaked. The queries were those under way when the list arrived, so the caller is now checked again when the
answer is ready, and 0 of 48 leak. The server had taken itself for current because peers queue frames for a second while it is down, and two
frames with its own old list were all that it asked for. We logged the first frames of 12 such restarts: in 10, two or more peers' frames still carried the old list. A frame
now counts only if it answers a question from this very process, which none of those did. Pinned by `frames_from_before_a_restart_...`. Earlier the
audit had found two more: two servers on old disks could vouch for each other's list, and the API dropped clients that send the root in their chain, as curl does.

**Two false alarms of split keys, with a real flaw behind them.** Seeds 13372 at `23c1e1f` and 7102580 at `40f9010`. After a blackout with slow wall clocks, a server's time
was 1 and 25 hours behind when it tried a packet, and was put right before its turn ended, which is when the check read it. The check now uses what the server knew when it was
given the datagram, and with that change alone both seeds pass. But no server should have been so far behind its peers' logs: see [cold starts](cold-starts.md).

**Reports were dated before they were made.** Seeds 7200126 and 7201156 at `40f9010`. An entry took its date from its first record. In both seeds a
later record joined the same entry 938 ms afterwards, which a pause shorter than the lease allows. With the entry dated by its last record, and no other change, both pass.
Pinned by `a_report_that_joins_an_entry_after_a_pause_...`.

**A backlog drained too slowly.** Seeds 11237, 11551 and 7101859 at `40f9010` failed to empty a vehicle's outbox within 15 s of calm. A shard refused backlogs
while it held two memtables, which was meant to say that its disk was behind. But a memtable is also held while its seal commits and its checkpoint is saved, and
those take round trips whatever its size. All three seeds flush every 4 KiB, and a memtable lived for 0.4 to 0.5 s, of which its own write was a quarter. So the shard
could take only two or three flushes a second, most of which went to fresh reports, and each refusal idled the vehicle for 0.5 s or more. We replayed each seed
unchanged up to the calm, and changed one thing from then on:

| Seconds to drain | 11237 | 11551 | 7101859 |
|---|---|---|---|
| Unchanged | 16.25 | 17.0 | 15.5 |
| A refusal asks for a wait of 100 ms, not 500 | 9.75 | 13.0 | 15.25 (its next spell; this one took less) |
| **Only flushes that wait for the leader's own disk count** | 10.5 | 8.75 | 5.75 |
| No refusal for memtables at all | 5.0 | 8.0 | 1.0 |

The bound on a whole server's memtables still counts them all. In the 546 recoveries with 4 KiB flushes among seeds 20000 to 21199, the p99 fell from 11 s to 7, and the
longest from 18.25 s to 9.25. With flushes of 32 MiB a seal's round trips matter far less, but one holder's slow disk had the same effect, and
`a_backlog_is_not_refused_because_flushes_wait_for_their_seals` pins that. The gate is still on or off, where a rate would serve better.

**Three stops needed an operator, and should not have.** All were found on real processes at `40f9010`, in cases that the simulation left out. It slowed a disk's log and
flushes together, so it never had [a leader whose flushes alone hung](slow-servers.md#a-leader-whose-disk-hangs). It slowed servers one by one, so it never had
[a site's uplink](slow-servers.md#what-we-got-wrong) that got sound servers ejected. And it had no daemon, which is what
[discarded the restart proofs](outliving-a-failed-disk.md#the-restart-proof-outlives-a-failure) when a disk was full for two seconds.

## Storage in the simulation

These were found once [the simulation ran the real storage](real-storage-in-the-simulation.md). Each has a test in `simulation/tests/damage.rs` that fails without its fix.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| 3 of the first 100 seeds | Pieces that a server had called durable would not have survived a power cut | A process was killed between making a shard's folder and syncing its name. The next found the folder there | Each start syncs the folder of shards |
| Seed 1093 at `5e3136a` | **A sound log was set aside whole.** Three servers with brief write errors would have stopped their shards | Opening a file for writing failed with `EIO`, and recovery took that for damage | A file is first opened for reading. If only the second open fails, the disk has failed and the log is left alone |
| 2 of 360 seeds | A server panicked at every start | A file of the log was set aside, and the rename was not synced. A power cut brought it back, behind entries that had been written since | Setting aside syncs the folder |
| The first storms with damage | A server stayed out for good | A bad sector in the log's tail failed the copy that recovery keeps as evidence, and that failed the recovery | Evidence is kept only if it can be |
| The same | The same | A checkpoint or the directory counted as damaged only on `EIO`. XFS and ext4 also say `EUCLEAN` and `EBADMSG` | They share the log's list of errors |
| Reading `NewFile` beside the simulated disk, then a test | A repaired piece was called durable, and was not on the disk | Its sync had failed. The next attempt resumed the file, checked it against the page cache, and synced nothing | A resumed copy is first dropped from the cache |
| Seed 1028 at `5e3136a` | A running server panicked | A purge read entries from a file that had been cut short, and the engine does not look at how much it got | After recovery, the end of a file is an error |
| Seed 130 at `5e3136a` | A third disk was lost, half a minute after the group had been whole | The file that names a disk's owner had been deleted. Nothing missed it until the next start, which refused the directory | The listing makes it again |

**A quiet server left the routes when every server became slow at once.** It counted its lateness from its last prompt round trip, which on idle links may be a second
before anything goes wrong. So it acted before any neighbour could say that it was late too. It now counts from its first late one. `servers_that_are_all_slow_alike_are_left_alone` pins this.

**`status` said that any two disks could be lost, when a flush had two copies.** Seed 3018. The survey takes a replica that is about to apply a flush to have it in its log, and
leaves it to the log's status to show one that is behind. But the verdict looks at that only for voters, and two empty learners were "about to apply" the first flush. Only voters are now taken at that word.

**The survey counted pieces that their server was deleting.** Seeds 9101281, 9101485 and 9106041 at `4a5b066`. A server that had been drained while it was away came back, sent an inventory,
heard of the move and discarded its replica. For 2.5 s the leader still counted those pieces, and `status` and `safe-to` promised a spare disk that did not exist. Only a shard's holders now count.

**Open: a shard's backlog can keep another shard's out.** About one storm in 300 fails to drain a vehicle within 15 s of calm. All that we looked at flush every 4 KiB on disks
whose syncs take up to 60 ms. In one, a follower held eight memtables of a busy shard for 27 s, and so refused all backlogs of a quiet shard that it led. The gate counts a whole server's memtables, and shares nothing out.

**Open: a thief's clock can stop the feed of a shard that it leads.** A stolen leader whose clock leaps 560 years commits an entry at the last millisecond that group time can hold, and
that shard's feed then stays there. `no_clock_can_take_group_time_to_where_a_fresh_rekey_leaves_no_room` passes only because its seed puts no vehicle in the thief's shard.

**Two more ways for the outbox to lose reports.** A reviewer found both by reading, where two of its defences met, and neither told the application the truth.

- *Reports erased by count.* No hash can be taken across a hole, so an opening position beyond one was believed by its count. But when the newest records are destroyed together, the scan
  counts them as one hole, and later reports take the places of the rest. After one more reboot those counted as sent. With five acknowledged reports destroyed, the C library erased the next four
  unsent, and said nothing. The checkpoint now remembers from where reports were pushed behind a hole, and the vehicle renumbers rather than count those.
  Pinned by `reports_pushed_after_the_newest_were_destroyed_...`, and on a real group by `firmware/tests/worn_flash.py`.
- *A hole, and then a spell of misreads.* Before giving up a hole the outbox made a write, to show that the chip answered, and then looked twice for the first readable report. One spell that began
  after the write spoilt both looks, so readable reports were given up too. The write now comes between the looks. The tests had tried holes and spells, but never together.
  Pinned by `a_spell_of_misreads_while_a_lost_report_is_given_up_costs_no_other`.

**A shard whose flushes hung answered no query, though all its reports were in memory.** Eleven of 8,000 storms at `e75c7ca` said `healthy` and then could not be read.
A follower with too many unwritten memtables ignored every message, heartbeats included, so with three of them no read could be confirmed. We first took that for a limit,
and excused it in the check (`f530b81`). It now ignores only entries, and the excuse is gone. Pinned by `queries_are_answered_while_every_voters_flushes_...`.

**`root retire` claimed too much.** It said that the old root's certificates "open nothing". With a copy of the old authority, a reviewer enrolled two vehicles before the rollover, and both saved reports after the retirement.
They were registered, as every honest vehicle is, and the group cannot tell the two apart. The command and the guides now say so, and what to do.

## A second look at `healthy`

Someone who had not written [the verdict](health-from-evidence.md) attacked it on real processes. Each fix has a test in `wrenfield/tests/processes` or `deploy/alerts.test.yml`.

| What happened | Cause | Fix |
|---|---|---|
| **`safe-to stop` agreed, and the shard stalled.** Two followers' flushes had hung, and `status` named both | Their logs were still caught up, as they are until memory is full of flushes. Ejection knew of the disks, and `safe-to` did not ask it | A voter whose disk is called slow is not counted |
| **`safe-to wipe` agreed, and history was lost.** Parity had been cut short on two servers | The listing went by names, and sampled reads never open parity | The listing compares lengths too |
| `recover 1 2 3` removed three of five servers for good, unasked | `remove` refuses a third, but `recover` writes its own layout | It asks |
| `quota --bytes-per-s 1` held back every vehicle unasked, and `status` said `healthy` | Probes are under no quota | It asks below one longest report a second |
| With two servers down and two empty, `status` advised `write-off` or `bootstrap`, though starting the two mended all | An empty replica answered, and counted its log's retired founders as lost | Such a replica's list of voters gives way to the directory's |
| A firewall dropped one server's packets, and no alert covered that | Only the whole group's acks were watched | `WrenfieldServerSilent` compares each server with its own median |

**Adding a server by the guide paged.** It came to lead a shard, Prometheus did not know of it, and `WrenfieldNotAcknowledging` fired for a healthy group. The guide now says to list it first.

**Open: `safe-to` reserves nothing.** Run on all five machines at once, it told each that its disk could be wiped. The guides say to take one at a time. A cure needs a lease: the asker
announces itself, waits for fresh evidence as it does now, and counts as gone every server that was announced before it.

## A stolen leader's clock

**One shard's feed was stuck for good, even after the theft was cured.** A stolen server that led the shard leapt 560 years. Its peers refused that time for their clocks, but took
its next entry, which was dated by it. Positions never fall, so every later report landed in that millisecond, and the feed gives a millisecond only once the clock has left it.
The test of the clock's ceiling passed because its seed put no vehicle on the thief's shard; another seed showed it. A follower now takes no entry whose position is above its ceiling.
Pinned by `no_leader_can_take_its_shard_to_a_position_that_group_time_will_not_reach`, which picks the thief by what it leads. Only the last option was built.

| Option | Why not |
|---|---|
| Let the feed go on without the clock | Retention and dates go by positions too, and would stay wrong |
| A server stops when its own clock passes its own ceiling | The thief sets the wall clock too, and the ceiling moves with it |
| Drop Raft's messages from frames whose time is not believed | An entry can be sent later than it was made, in a frame with a sound time |
| Clamp the position as the entry is applied | Replicas must agree, and the ceiling depends on each one's wall clock |
| **Followers look at each entry's position before they take it** | |

With no theft it refuses nothing: the ceiling is at least 50 years past the founding whatever a wall clock says, and a cold start reaches at most 25. The cost is that a follower decompresses
an entry twice, at [about 100 ns a report](a-smaller-log.md#compressing-an-entry-at-its-leader) each time. We did not measure that end to end. Putting the position outside the frame would save it, but changes the log's format.

## Where two mechanisms meet

A reader who had written none of the code went through the guards against damaged logs together with the archive.

**Revived former voters deleted the rightful log's history.** A copy from before a move is forbidden, and we had said that it costs only the reports that the
revived voters then acknowledge. But they share the archive with the rightful ones, and number their flushes alike. On real processes they archived a flush 1 of their own, and swept
away the rightful flush 1 as an orphan: 100 of 200 acknowledged reports were gone for good. Comparing terms would not do, since two logs can reach the same one. A sweep now records
its log's generation in the store, and deletes no orphan if a later one is there. The same run then kept all 200. Pinned by `a_log_that_lacks_a_move_does_not_take_the_rightful_logs_objects_for_orphans`.

**The archive was not always empty once everything had expired.** `history_moves_to_a_folder_...` failed twice on a loaded machine. It passed 21 times alone, and failed once in ten when
servers were paused during uploads. What was left were the receipts of uploads that nobody had read back, which a sweep spared for an hour. A receipt is now named after its object, and goes
once that segment is archived. There was a second way to the same failure. A sweep that failed was not tried again for five minutes, and one that found another under way was dropped and took
the other's answer for its own. Answers now say which sweep they are for, and the wait doubles from ten seconds. Pinned by `retention_leaves_no_receipt_...` and `what_expires_while_the_store_is_down_...`.

**Eight torn copies of indexes failed a lookup.** Each bad copy cost one of a lookup's eight tries, and the test had damaged five. But copies are never synced, so a power cut tears all
the recent ones at once. One that will not open is now passed over on the spot. Pinned by `a_lookup_succeeds_however_many_copies_are_empty`.

**Two parts of the second guard had no test.** With each part taken out in turn, the refusal of a fork's checkpoint and the order of directories failed nothing. Each now has one.

**Left as they are, and now in [the limits](../docs/limits.md#lost-disks).** With one bit flipped in a log's last write and one in the newer copy of its record, a replica counted with one entry
of two. And revived voters that had made two moves of their own outranked a rightful voter that had seen one, which then followed them. Each needs more than the limits allow.

## Storms that never healed

**A voter that fell behind on a busy shard never caught up.** Four of 11,000 storms, such as 9102335 at `4a5b066`, all with tiny flushes and slow syncs. While a voter lags, every flush
is written whole, and that voter must write them whole too. That took eight syncs instead of four, so a disk that was half busy before the fault could no longer gain on the log. A flush's pieces now share
one sync of their folder, and a run of waiting checkpoints is written as one. With syncs of up to 60 ms, four seeds had still been behind after 80 s, and were then whole after 14 to 28 s.
We also tried writing parity along with a whole copy, to save its repair. That took 7 to 51 s, so it was dropped. Fewer spills (`2f18579`) help too, but with syncs of up to 80 ms two seeds of three need both changes.
Pinned by `a_voter_catches_up_although_...`. A whole copy is still three times the bytes, so a disk needs that much slack.

**The storm left two builds running for good.** Seed 9104187 at `4a5b066`. Undoing an upgrade did not restart a server that was paused just then. Its parity never fitted the others' parts, so
`status` was right to say that there was always a piece to repair. The fault now restarts it. Pinned by `a_server_that_is_paused_when_an_upgrade_is_undone_...`.

**`status` said `degraded` for a moment at many flushes, with nothing wrong.** The test of the last entry found it. Parity is judged against the three parts, so until the last of those was written,
a holder that had already written its parity counted as needing repair. It now counts as waiting. Pinned by `no_flush_of_a_sound_shard_is_said_to_need_repair`.

**After an election, a server read no history for over a minute.** Seeds 9102089 and 9104953 at `4a5b066`. A new leader has heard no inventory, so its first lookups were told that most holders were silent.
Each then searched every segment eight times, with no deadline, and eight of them held all the threads while over 200 more queued. The deadlines of `d819ab1` cured it.
Pinned by `queries_that_meet_a_new_leader_do_not_keep_out_later_ones`. In 9000407 at `92a87a2`, a shard that never caught up had the same queue, 39 s long.

**Three pieces were ordered every second for ever, and their holder had them all along.** Seed 9201525 at `852b626`. The server started while calls under `shards/` were failing, and a folder whose
`stat` failed was taken for absent. The replica began without its checkpoint or its list of pieces. Once the disk worked the folder was opened, so each repair found nothing to do, and told nobody.
Only "not found" now means absent, and any other error keeps the server out of service until it passes. Pinned by `history_counts_again_after_a_start_...`.
Seeds 9317966 and 9318685 at `5fa4c06` had the same cause, and pass with that fix alone.

**The feed was called stuck while it gave eight pages a second.** Seed 9312413 at `5fa4c06`. The audit allows 60 s for every reader to have all that was acknowledged, but the storm went on sending readers
back to the start at random. One was sent back five times, never more than 15 s apart, which was too soon for the storm's tiny pages. None of its requests was refused. The check was at fault: a reader that an audit is waiting for
now keeps its place, and the limit is unchanged. Pinned by `the_audit_lets_a_reader_finish_a_long_feed`.

**`redundancy` held while one site had three pieces of a segment.** Five of 12,000 storms at `852b626`, among them 9208098. A lost disk's piece had been rebuilt on a new
voter, in a site where the server that the shard was leaving had yet to hand over its own. Any two disks could go, as `status` said, but not that site, which the storms
also ask for. The claim now includes any one site.

**`inspect` silently left out a shard that had a checkpoint and a log but no history yet.** The third audit found it with a blackout in the middle of a move: acknowledged reports seemed to be
on two disks, because the third was a new voter's. The listing could only say "from the first report" or nothing. It now gives the `first` report that the disk holds, and warns.
Pinned by `inspect_lists_what_is_in_the_log_of_a_shard_that_has_no_history_here`.

**A copy of `revoked.txt` cut a server off at its next certificate.** The third audit found it by replacing the root twice, as the guide says to. The file named the one key that a server had, and
nothing updates a copy. Letting the group's signed record outrank the file would not do: an old record would bring a stolen key back, and an empty server whose peers all had later keys could
hear the record from nobody. So a certificate now carries its record's serial, and the file says only which serials have ended, which stays true. Only the root's word for a serial counts, and the
group's list still names one key. Pinned by `a_copy_of_the_revoked_list_keeps_earlier_keys_out_of_an_empty_server_and_lets_later_ones_in`.

**`compact` never returned in a busy group with an archive.** Seeds 9317447, 9312667 and 9313937 at `5fa4c06`. A shard called the command done when everything before the manifest's `compact_before`
was compacted, but the archiver moves that mark too, whenever more history is due. So each shard was done only between the archiver's compactions, and the command needs all of them to say so within
one request of 4 s. The leader now keeps, for each command, the mark as it first found it. That is in memory, so no format changes: a new leader may wait for more than was asked, but never for less.
Pinned by `a_command_to_compact_does_not_wait_for_compactions_that_the_archiver_asks_for_later`.

**Needless copies vouched for their own deletion.** Seed 9306226 at `5fa4c06`. A segment had lost one piece to damage, but unfinished moves had left three of the other four on two
disks each, so it could still lose any two. The leader therefore called it protected, which let a server delete one of those very copies. That left one disk to spare, just as
`status` said two. Only the pieces that the manifest keeps now count towards deleting any others. Pinned by `needless_copies_do_not_vouch_for_their_own_deletion`.

**A deleted file of the log went unnoticed if nothing in it had been synced.** Seed 9307696 at `5fa4c06`. A new log's `rewrite` file is recorded with a length of zero, and the scrubber
took zero to mean that the engine had let the file go. But the next start would have missed it, and set aside every later file. So `status` counted on a log that would not have survived a restart.
The scrubber now asks whether the file is in the record. Pinned by `the_loss_of_a_log_file_is_noticed_even_if_nothing_in_it_was_synced`.

**`status` blamed the archive for an outage that had ended.** Seed 9404527 at `0ae4660`. A leader forgot a failed upload only when another succeeded, or when nothing was due. Here history was
due after 4 s and expired after 10 s, so in a busy shard something was always due, and retention took it while the archiver was still waiting for a compaction. No upload was tried again, and
"the store is down" stood for a minute after it came back. A failure is now also forgotten once the reports that it held up are no longer due.
Pinned by `a_failed_upload_is_reported_only_while_its_reports_are_still_due`.

**A bad sector in a log file with nothing synced went unnoticed, and two shards stopped for good.** Seed 9400812 at `0ae4660`, which failed as "still holds 11 reports". The scrubber read only what had been synced, so
none of the `rewrite` file's header, and for 25 s `status` said that any two disks could go. The storm took two, and restarted the damaged server, which could not read that header and set its whole log aside.
Three blank voters of five can elect nobody. The scrubber now reads the header's sector even if it was never synced. Pinned by `a_bad_sector_in_a_log_file_is_noticed_even_if_nothing_in_it_was_synced`.

**A server stayed out of service for about 15 s after its disk was mended.** Seed 9514411 at `fa9157c`, which failed as "still holds 20 reports". While it is out, a server asks its peers what has expired, and it tried
its disk again only after asking about every shard. Each dead peer cost a timeout for each shard, 2 s to connect or 10 s on an open connection. Two other servers had been lost, and four shards were unavailable until it came back.
It now also tries the disk between peers, every 3 s at most. It still waits out the request for one checkpoint, which may go to each holder in turn.
Pinned by `a_server_whose_disk_is_mended_does_not_first_wait_for_a_dead_peer_in_every_shard`.

**A simulated disk stayed slow after the storm had ended.** Seed 9500601 at `fa9157c`, which failed as "still holds 10 reports". The simulation fixed a sync's length when it began, so 500 kB begun under a limit of
25 kB a second took 19.5 s, though the limit was lifted after five. It followed a blackout, when a quorum is all five voters, so every log of that server waited for it, and no server had the time until it ended. The storm was at fault: the
15 s allowed for recovery ran during a fault. A sync now reads the rate again each second, and the 15 s are unchanged. That one stalled disk can hold up a group after a blackout is still true, and is the price of that quorum.
Pinned by `a_sync_speeds_up_when_the_limit_on_its_disk_is_lifted`.

**A flipped bit in a header that was never synced went unnoticed, and left three blank voters.** Seed 9518982 at `fa9157c`, which failed as "server 3 is CutOff". The engine does not sync the header of its first `rewrite` file, so
the scrubber had no checksum for it, and `status` said that any two disks could go. A clean stop then synced the header, so the next start insisted on it and set the whole log aside, just as two other servers came back
from backups. This was the third bug to come of that one unsynced header, so it is now synced as it is written, and scrubbed like everything else. The tests of the other two therefore now damage a header that has been synced.
Pinned by `a_flipped_bit_in_the_header_of_an_empty_log_file_is_noticed_while_the_server_runs`.

## Storms that split shards

Of about 2,100 seeds from 11,000,000, one found a fault of the servers, and three found faults of the simulation.

**A piece that was found damaged while its shard was not listed was never rebuilt.** Seed 11002799 at `70bc58c`. A server whose directory is damaged starts from the founding one, which lists no child. Its scrubber set a
child's piece aside meanwhile, and the news was dropped, since no replica was running. The replica then started with the list of pieces from before, and `status` said that any two disks could go. The list of a replica that
is not running is now kept up to date. That seed passes with the change. No scripted test pins it: those that were tried passed without it too.

## A hostile reader

Found by reading the read path for work whose size the caller chooses, and then trying it on five processes. The simulation charges nothing for the loop's time on queries, so no storm could have.

**One reader could depose every leader on a server.** A query walked its session's whole chain in the memtable, from the newest record back, however small its page. And a turn's budget for queries
counted only payloads, as did the window of pages on a link. With 36,000 reports of one vehicle in memory, 1,250 connections that asked for its first report took four shards' terms from 1 to 3 or 5 in
14 s, and another vehicle waited 2.7 s for an ack. Pages of 4,096 one-byte reports took one term from 1 to 21 in 28 s. Long chains now have a shortcut every 256 reports, and each report counts for 64 bytes
besides its payload. The second flood then caused no election. Pinned by `any_page_of_a_long_chain_is_found_in_a_short_walk_and_shortcuts_go_with_their_flush`,
`a_turn_gives_fewer_pages_if_they_hold_many_small_reports` and `the_larger_the_pages_the_fewer_are_asked_for_at_once`.

**A reader of the feed could fill the leader's link in front of the log.** The window of pages left the feed out, since a reader asks for one page at a time. Nothing made it. In the simulation, on links of
1 Gbit/s, 200 requests a second at each server took the reports' p99 to 2.3 s. The feed now has a window of its own, and the same run has 0.22 s in most seconds and 0.67 s in the worst. A window goes by the size of recent pages, so the first burst after small ones still gets through.
Pinned by `a_reader_that_asks_for_many_pages_of_the_feed_at_once_does_not_hold_up_reports`.

**An idle leader slept on queries, and then refused them for overload.** Those that did not fit in a turn's budget waited for whatever next woke the loop, which in a quiet group is the tick.
Of a burst of 1,500, only 567 had been answered after 200 ms, and not all after a second. A turn that leaves reads now asks for the next at once.
Pinned by `an_idle_leader_goes_straight_on_with_the_queries_that_did_not_fit_in_a_turn`.

**Not mended: queries are refused without regard to who asks.** While one reader flooded, a second reader's occasional pages were refused 14 times in 25, and an admin's `POST .../revoke`, which looks the session up first,
14 times in 35. The client library and the command line retry, so they are only delayed. A fair share would need the caller's identity at each place that refuses.

**Not found: why [a run of 24 seeds once had another hash](shape-of-the-server.md#how-we-know-that-nothing-changed).** A storm's tally now has a hash of every frame and its time, which `a_seed_replays_exactly`
compares. It was the same in five runs of 24 seeds on a busy machine, and without the times, in three more and in two runs of 100. The real clock does still reach the simulation in two places: the ages of
objects in `archive/sweep.rs`, and of files in `sweep_copies`. Neither should matter unless it steps.

## A narrow link that was not narrow

`a_server_on_a_narrow_link_is_routed_round_and_does_not_come_back_to_it` failed at `38ad3cb`, and we suspected the changes to admission. The fault was the test's. It gave a server three quarters of what it had sent in
ten seconds, but half of that mean of 69 KB/s had been bursts for readers. None came in the 3 s that it allowed, so the server sent 31 to 36 KB/s on a link of 52, and no round trip was 60 ms late. It left the routes within 2 s of the next burst.
The test now measures with the readers stopped, and runs both with them and without. On eight seeds at that commit, the old form failed on two and the new one on none.
At `1e58907` it failed in another way. The link was again wide enough at first, and then a burst of 83 KB filled it for 1.6 s. The server left the routes as cut off, and only 0.9 s later called itself slow. We left that as it is.

## Followers refused the entry that would have freed them

A replica keeps a flush's memtable until an entry marks the flush durable. A follower with 14 flushes' worth in memory, two of them this shard's, took no entries, and so not that one either. With every disk idle, the shard stood still
for the 5 s after which a flush is written whole. It was found with flushes of 8 KiB, where two large entries are enough: one vehicle's 2,000 reports took 40 s. A server that holds seven shards can get there at any size.
A follower now takes entries for as long as its oldest flush is written and waits for its mark, which ends once two more have piled up. Pinned by `followers_that_are_full_of_flushes_take_the_entry_that_marks_one_durable`,
where a burst took up to 8 s and now takes up to 2.

## Splits and new sites, read by an enemy

Found by reading each new mechanism beside each older one, and then shown by a test that failed. Only the first is in the server's own logic. The rest are
in what the simulation replaces with an ideal operator, whose records are never old and who always asks the right server.

**`recover` could lose a whole site.** It takes the servers from the authority's records, and an added root is listed again only if the five that its claim names are
among them. With an old copy of the folder, one of the five that had since been removed was enough: `recover` succeeded, and the root and its reports were no longer listed.
It now takes such servers from the group, as removed, and refuses to go on without a confirmed root. A child was likewise listed with its parent's first voters if one of its own
had come and gone by a provisioner. Pinned by `recover_from_an_old_authority_keeps_the_shards_of_a_site_that_has_come_and_gone` and
`recover_keeps_the_place_of_a_child_that_began_on_a_server_which_it_never_knew`.

**`feed` and `export` could leave out a new site, and succeed.** They took the roots from the first server that answered, as did `/v1/feed`. One that had been down while the site was added gave
the old list, and `feed` printed none of the site's reports. Rekeys already said how many roots their caller knew, and the list of roots now does too. It needs the word of the control group or of
every root. The price is that a new reader waits while both the control group and a root are down, and at the founding those two share their servers. `feed --follow` does not wait.
Pinned by `a_server_that_missed_a_new_site_does_not_leave_it_out_of_the_feed`.

**A split revoked a good vehicle.** Each leader revokes the blocked names that have no key. A child did so once it had drafted `Open`, when the sessions that it had imported were not yet applied, so
a name that had since been given a key seemed to have none. Pinned by `a_name_that_was_blocked_and_then_given_a_key_is_not_revoked_again_by_a_split`.

**`safe-to` ignored a pending child,** which holds nothing, but takes reports a second later. It called three of its five servers safe to wipe. It also said nothing of children that the asked server did not list.
Pinned by `servers_that_a_child_is_about_to_need_are_not_called_safe_to_wipe`.

**A file of cursors that was made for one child passed for its whole root.** Run again without `--shards`, `feed` never read the sibling. It now refuses.
Pinned by `every_way_of_reading_goes_through_splits_and_the_archive_until_reports_expire`.

**`status` asked for `add --resume` for ever** if a site retired while its root was claimed and not confirmed. That command now finishes every such root.
Pinned by `a_shard_that_was_claimed_for_a_site_which_then_retired_can_be_finished`.
