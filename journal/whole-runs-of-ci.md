# Whole runs of `.ci/run`

The aim is that 19 runs of 20 pass, in 20 minutes on 32 cores. Every whole run is listed, passed or not, and none is repeated without a change.
[A dependable gate](a-dependable-gate.md) has the design.

| Commit | Machine | Minutes | Jobs passed, failed, skipped | What failed, and why |
|---|---|---|---|---|
| Before this work, with the fixes that followed 0.3.0 | 32 cores, data on disk | 48 | 1,112, 3, 30 | `compact` did not end beside slow syncs, which is bug 3017. Both cases of `answers/export_hides_a_lost_parent.py` failed, and their logs were not kept. That script [had a race](a-dependable-gate.md#what-refused-the-last-run) |
| `b0eb9c6b` | 32 cores, at a load of about 150 from other work | 39 | 1,201, 2, 30 | Both failed every time, and came of merging. A new case needed the list of endings, which the runner had just turned off. A shard's reads imported its writes, against the table of layers |
| `06c535ce` | 32 cores, a fresh clone, measuring costs | 27 | 1,227, 0, 30 | Nothing. All computing had ended after 18 minutes, and the rest was the queue of jobs with servers, on a machine that was four fifths idle |
| `a8e06f76` | 32 cores, with most builds done beforehand | 22 | 1,227, 0, 30 | Nothing. The jobs with servers need 19 minutes of 28 slots, so only packing two to a core can bring it well under 20 |
| `8a44f18f` | 32 cores, a fresh clone | 25 | 1,226, 1, 30 | A shard stayed degraded after `archive off`. That was a real fault, and a rare one: [a second cause of bug 83](bug-083-degraded-after-archive-off.md#a-second-cause) |
| `638b449a` | 32 cores, at a load of 150 to 275 from other work | Stopped after 43 | 1,173, 1, 30 | A new unit test of the announcer failed every time, and had been mended meanwhile. Every job with servers had ended. The simulations and the models had had no cores, and were stopped |
| `947edc21` | 32 cores, at a load of 115 to 170 from other work | Stopped after 34 | 1,238, 2, 30 | A script assumed that every shard had made a backup. The recorder repeated an `enroll` that had enrolled its van and asked for `register`. It also found seven reports with a `made_ms` that was 3 s early, which is [bug 3400](bug-1783-a-paused-server-dated-reports-late.md#bug-3400-too-early-beside-030) |
| `e672aaa3` | 32 cores, with most builds done beforehand, and other work beside it | 24 | 1,240, 0, 30 | Nothing. It began one commit earlier, and that commit's one changed test was in place before the tests were built |
| `93bdb1ac` | 32 cores, a fresh clone | 26 | All passed | Nothing |
| `f5dee396`, without the models and CI's 400 further storms | 32 cores, at a load of 100 to 230 from other work | 43 | 1,254, 8, 30 | All came of new features. A resumed process's CPU time began afresh, which the peers' thread took for an overflow. The rest were a missing cost, formatting, the table of layers, a rig that threw a log away, and [three tests' premises](tests-edited-late-in-0.4.0.md) |
| `8c2eb582` | 32 cores, with other work beside it | 27 | 1,290, 6, 30 | Two storms met [bug 3580](bug-3580-a-backup-landed-without-its-base.md). In a third, `status` counted a stopping server towards the disks that may be lost. A list used up small queries' ration. Two tests of links [ran out of margin](one-budget-for-a-link.md#three-margins-that-later-changes-used-up). Two scripts assumed the old number of descriptors, and the old place of an admin's log lines |
| `daa3f483`, with the next commit's one changed script | 32 cores, with most builds done beforehand | 26 | 1,295, 0, 31 | Nothing |
| `244e1462` | 32 cores, a fresh clone | 27 | All passed | Nothing |
| `24c18ea6`, which changed only the soak | 28 cores, at a load of 90 to 245 from other work | 79 | 1,295, 0, 31 | Nothing. The simulations and the models had only the cores that were left idle |
| `2e9a89fd` | 28 cores, at a load of 90 to 200 from other work | 41 | 1,307, 3, 31 | A new case had no cost, and a public comment linked a private item. The third was real and rare: [bug 3800](bug-3800-a-refusal-was-forgotten-for-a-later-silence.md) |
| `f2d234bb` | 32 cores, with other work beside it | Stopped after 7 | None had failed | It was stopped to take in the fix of [bug 3810](bug-3810-an-empty-span-ends-at-the-blackout.md) |
| `47f6464b` | 32 cores, with other work beside it at first | 24 | 1,311, 1, 32 | A script copied its disks before one shard had made its first backup, so its restore was rightly refused. It now waits for those. A second reader found it as strict, and inferred the race from the code |
| `73f4c301` | 32 cores, at a load of 90 to 220 from other work | 35 | 1,403, 18, 34 | Nine new cases had no cost. Three faults came of new fixes: a message's released format had changed, no rehearsal answered after a root roll ([bug 4085](bug-4085-a-rehearsal-never-answered.md)), and a slow server dated reports early ([bug 4052](bug-4052-a-fast-wall-clock-dragged-dates.md)). Two overloads failed with [a fix that was then undone](bug-4400-a-call-for-status-has-a-leader-taken-for-silent.md), and one with a vehicle's new back-off, which was mended. A test expected the old advice to erase again, and two new tests depended on timing. The rest are [below](#untraced-at-73f4c301) |
| `7a4eef66` | 32 cores, with other work beside it | Stopped before its last jobs with servers | 3 had failed | A script broke a lint, a fixed case was also listed as open, and storm 18 met [bug 4401](bug-4401-paused-servers-were-taken-for-a-queue.md) |
| `124004b6` | 32 cores | Stopped after 12 | 1 had failed | The first fix of bug 4401 cost the slowest radio too many bytes |

## Untraced at 73f4c301

These failed at that commit and pass at later ones, whose events differ. That does not show that their causes are gone.

| What | How it failed | What is known |
|---|---|---|
| Storm 313 | A minute after a lost zone returned, `status` still said that shard 6 was moving | Its five voters were caught up, with no learner. `status` says the same of a log that waits for its turn to leave a zone. The planner had not changed |
| Storm 286 | "The feed is stuck", after a flood of backlogs | It looks like [the audit's slow reader](a-storm-whose-reader-was-slow.md). Its pages were not counted |
| Storm 109 | A vehicle held reports through 15 s of calm | It sent nothing for 20 s after two late answers. [The vehicle's back-off](bug-4002-retries-kept-a-shared-link-full.md) was changed afterwards, but that seed no longer has the same faults |
| `after_a_restore_names_remain_and_a_latest_report_that_was_not_archived_is_said_to_be_lost` | One archived latest report was `Unavailable` just after a restore | Nothing |
