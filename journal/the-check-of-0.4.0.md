# The check of 0.4.0

This check was made by someone who wrote none of the servers' code. [The list of promises](../testing/audit/promises.md) says how each is checked, and [one command](../testing/audit/README.md#the-whole-check) repeats all of it.
It used a release build of 244e1462, with every server its own process. The machine's 28 cores were shared, at load averages of 150 to 285, so no time here means anything.

## What it found

| Bug | What | State |
|---|---|---|
| [3721](bug-3721-a-held-packets-ack-hid-a-command.md) | The ack of a packet that had overtaken another said that no command waited | Fixed |
| [3720](bug-3720-replays-take-a-vehicles-turn.md) | In an overload that lasts, replays can keep a vehicle from its turn | Open |
| [3722](bug-3722-a-childs-lost-span-begins-in-1970.md) | A child shard's lost span is said to begin in 1970 | Open |

No run lost an acknowledged report, saved one twice, repeated a nonce, or gave a short answer.

**One failure is unexplained.** In the first whole check, the spot check of P237 stopped because two of its five servers did not answer for 120 s after a `recover`. Their logs went with the group's folder.
It did not recur in 14 more runs of that check, nor in 324 more recoveries, most of them on crowded cores. It may be a crash. A spot check that times out now prints each server's exit code and the end of its log.
[A later search](two-servers-silent-after-a-recovery.md) found one way to get the same symptom, but could not show that it was the cause.

## What ran

| Run | Result |
|---|---|
| 37201 `copies aimed light links` | **Bug 3721** |
| 37202 `copies aimed --upgrade` | Held |
| 37205 `xdp junk copies aimed settings access` | Held |
| 37206 `overload copies settings tails --restore archive` | Held |
| 37207 `xdp junk overload copies light aimed settings access` | Held |
| 37203, 37204 | Stopped, for mistakes in the recorder's new options |
| The whole check, with seed 3721000 | 113 of 123 trials passed. Four runs and a scenario met bug 3722 and the judges' mistakes below. One is the failure above, and four could not be set up |
| The whole check, with seed 66391767 and the judges corrected | 120 of 124 trials passed, with all ten runs. One lacked a variable, and passed once it had it. Three reproductions test fixes that came after 244e1462, and passed on a debug build of 797c70dc |
| 61619608 `xdp junk copies aimed settings access` and 61619609 `overload copies junk`, on that debug build | Held |
| 47652282 `blackouts copies` and 47652279 `disks stale --sink` | Held. The second whole check had drawn no blackout, so those now have a run of their own |
| `restore_loses_a_day_of_reports.py`, which was added for tails with their default settings | Held |

The second whole check took 17 minutes, and 111 minutes of CPU. Its runs had 341,389 acks of saved reports, 74,103 queries, 302 elections, 14,079 relayed appends and 141 wakes of light voters.

Of the 522 promises, 258 have trials and no known bug, 15 are broken by known issues or limits, and 249 are unchecked. Most of the unchecked are details of one guide, and were carried over without being compared with today's wording.

## The three changes that only their authors had tested

- **Elections, with three copies at once.** Vehicles sent three copies 21,009 times in the second check, in runs that also chased leaders. No rule was broken. No time was judged.
- **Overloads.** A preloaded library makes each turn of a server's loop take 110 ms. Its run had 685 refusals for a second or more, and every answer was right. The ration's floor of 100 queries a second was not measured.
  Our first attempts never began turns, and we took that for a bug. A loop that slow dozes through every other turn, so its refusals are 220 ms apart, which counts as a lull. So a server whose host slows it that much may keep to the older rule, and refuse every other packet.
- **AF_XDP.** Each server had a veth with one to three queues, and was killed, paused and rebooted on it. At least 98,354 datagrams came that way in the second check, and no start fell back to the socket. No altered packet got an ack. IPv6, a router in front, and a real card were not tried.

## The judge of commands

[An earlier check](promises-with-light-voters-and-a-relay.md) left a patch that excuses one answer. A restore had lost a command, the vehicle's result was then saved with no sender, and the sender's `status` said `no_such_command`.
[The guide](../docs/commands.md#promises) says that such a result "is in no sender's feed", and that admins and readers see it. Its table of roles lets a sender see only its own. So the product is right, and the patch is applied.

The patch excuses the answer only after a loss, and only while all that is known of the command since is that result. To keep the judge as strict, it now also fails a sender's `status` that *does* show such a result.
Run 3721003 met the same case with `abandon`, which is excused too. `cancel` is not.

## Other judges that were wrong

| Run | The judge objected to | Why the product is right | What the judge demands now |
|---|---|---|---|
| 3721001, 3721002 | `too_old` for a command that ended as `abandoned` | It was signed before a restore, and arrived after a later value of its setting. It may have been offered, so it cannot be called `replaced` | Both the loss and the later value must be in the record |
| 3721002 | A 409 from `erase` | `openapi.yaml` gives that to a call for all of a vehicle's reports, if it has not reported since they were erased | The call must have been for all of them, after an earlier erasure or try |
| Scenario `lost_coded` | 156 acks of three sessions, whose hashes were not those of their reports | After an unsafe recovery the group spoils a hash on purpose. Computed by hand, all 156 were exactly the spoilt hash and what follows from it. The protocol's page did not say so, and now does | The exact spoilt hash, once, after the loss, and only in a session that the recovery named |
| 3721004 | A dated reader's page that stopped short | The new rule forgot that a page may, if its `end` says so. The record lacked that `end`, so this is inferred: a stream gave every report 0.2 s later | The `end` is recorded, and must cover all that was acknowledged |
| 3721001 | Nothing: it missed a forgery | With 7 s of retention, the reports that the forgery called gone could have expired | The forgery takes a report that cannot have |

The first two have new forgeries, which must be caught. None of these changes has had a second reader.

## The list before this check

The list used to give each promise's result at 1383acf2, with the fixes of bugs 790 and 791: 242 held, 50 had only the project's own tests, 8 were broken and 188 were not checked. [That check](the-last-check.md) says what was run.
Every scenario and spot check was repeated at 72d4592c. All held but `lost_fresh`, which stalled as in bug 813, and `autosplit`, whose vehicles were starved of CPU.

Some promises had held only in a trial that was made once and not kept, as P205, P227, P228, P244 to P247, P250, P366, P367, P381, P383, P385, P395, P414 and P415 did. They now count as unchecked, since nothing repeats them.
The list at 244e1462 has each one's result.

## The check repeated at d2a1bc8f

Another checker, who wrote none of the code, ran the whole check once, with seed 64545050, on a release build of d2a1bc8f. The sink and `wrenfield-lab` were built from 2e9a89fd, and their own sources have not changed since.
**Of its 126 trials, 123 passed, two failed, and one had no verdict.** So it printed 236 promises as held, 21 as broken by those two failures, 13 as broken by known issues, and 252 as without evidence. It has not been run whole since bug 3810 was fixed.

| Trial | What happened | At fault |
|---|---|---|
| Run 64545053, "a query has no gaps" | An empty page of a query by date had too low an `end`, just after a blackout. No report was left out | The product: [bug 3810](bug-3810-an-empty-span-ends-at-the-blackout.md), since fixed. That seed then held, though its timing does not repeat |
| The same run, "a command's state or refusal has its cause" | Two commands were `held`. They were signed within 0.05 s of the return of a restored group's `bootstrap`, and were answered 0.8 s later | The judge. It takes the loss to end when `bootstrap` returns, but that lasts until the shard's first entry. It has not been changed |
| The spot check of P28 and P29 | Beyond the limits, five servers were started on old snapshots and forked a log. `status` named servers 3, 4 and 5 as forked, and the check allows only 4 and 5, which are still voters | **Not traced.** Server 3 was among those that forked, so its name may be right. Twelve runs that were to print `status` did not meet it again |
| The spot check of P67 | The rig could not read its own file after it had mounted the disk again | The rig. Two scenarios began meanwhile, and a new mount namespace keeps the halted file system alive. That gave the same error with no product. Run once more, in a namespace of its own, the check passed |

The eleven runs of the recorder saved 315,418 reports, and the rolling upgrade from 0.3.0 held. No run met an expired credential, so P224 and P495 had no evidence. Five of the runs, 64545051 to 64545055, had this. Their judge rejected all 477 doctored records.

| Subject | Evidence |
|---|---|
| Acknowledged means saved | 142,230 reports, amid 103 faults and three restores |
| At most once | 52,071 Saved acks that saved nothing new |
| No nonce twice | 186,292 nonces, in 114 ranges |
| Old keys | 29 rekeys. The latest packet to save a report under an old key was first sent 6.9 s after its rekey. Of those that were answered over 10 s after it, 4,153 were Stale, 284 were Busy, and none was Saved |
| Queries | 37,489, with 1,396,020 rows |
| Mixed firmware | 25,769 reports from 0.3.0's vehicles and 35,782 from today's, which sent three copies at once 7,643 times |
| New settings | Servers started 20 times with `fetch_to_compact`, 55 with `tail_after_s`, 37 with `stop_within_s`, 25 with `handshake_threads` and 18 with `xdp_interface`. No trial sets `health_listen` |

## New storms

The aim was 5,000 on the final code, with 2,000 for each of light voters and the relay. **Only 2,300 were run,** for want of CPU, besides the 400 of each run of CI. The relay is on in all, and the servers' logic has not changed since `d2debf55`.

| Seeds | Commit | Failed |
|---|---|---|
| 700 from 4,000,000, all with light voters | `8ac896ab` | One: [bug 3780](bug-3780-slow-loops-pass-for-a-queue-of-pages.md), which costs only time and is open |
| 1,300 from 4,001,000, all with light voters | `d2debf55` | None |
| 300 from 600,000 | `d2debf55` | One, whose [reader was too slow for its own limit](a-storm-whose-reader-was-slow.md). That test is unchanged |

## The README's two commands

A user who was not root ran both in a fresh clone of `d2a1bc8f`, with the dependencies already downloaded. `cargo run --release -- up` became ready, and each of the README's commands beside it worked.
`cargo test --workspace` passed 2,479 tests in 33 minutes, on a busy machine.
