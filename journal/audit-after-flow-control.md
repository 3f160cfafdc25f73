# The audit after flow control

Flow control, absent voters, zones, stripes and the savings of CPU were checked by a tester who wrote none of them. All runs were of real processes, in the dev profile, on a busy machine.
**No run lost a report or gave a wrong answer.** Two stalls were found: [bug 485](bug-485-trimmed-retries-met-a-gap-for-ever.md), which is fixed, and [bug 486](bug-486-commits-wait-for-a-follower-that-is-behind.md), which is open.

Build A is d716e040. B adds the fix of bug 485, and C adds the changes of fbd5cb92 and 5e54fe05. Nothing later was run.

| The recorder's seed, and its options | Build | Result |
|---|---|---|
| 4851: links, aimed, maintenance | A | held |
| 4852: blackouts, disks, maintenance | A | held |
| 4853: links, disks | B | held |
| 4854: unsafe, aimed | B | held |
| 4855: aimed, wake, stale, and a restore in place | B | held |
| 4856: local, links, blackouts | B | held |
| 4857: unsafe, links | C | held |
| 4858: links, maintenance, and an upgrade from 0.1.0 | C | held |

All but 4851 and 4854 had `--patience 2`, so nothing expired in them.

| Drill | Builds | Result |
|---|---|---|
| `wan-promises-in-a-collapse` | B | held |
| `zone-lost`, with a fifth of its vehicles | C | held. The worst second was 2.5 s |
| Backlogs, replays, rekeys, syncs of 1.5 and 4 s, and a blackout | A, C | held |
| Backlogs, replays, 5% and 25% loss, an empty disk, rekeys amid a pause, and power cuts | A, C | held |
| Backlogs, replays, 2% loss, rekeys, a dark zone, and a power cut amid maintenance | A, C | held, with bug 486 |
| Backlogs whose every packet goes to another server, on narrow links | B | held |
| Two followers fall behind, and two others die | B | held. The worst second was 3.1 s, against 7.4 s for 0.1.0 |
| 0.1.0's own driver, with backlogs, replays, a rekey, slow disks and a blackout | A | held, by today's checker. 0.1.0's own fails it, since it takes a new salt for a range granted twice |

A script also sent overlapping, repeated and sprayed packets of every class through 4 rekeys, 8 revocations, splits and reboots, on A and on B. It had 261 acks that saved reports over 4 s late.
No report was saved now twice, no reply was longer than its packet, and no Gap was false. No packet was acknowledged that was first sent after `revoke` had returned, or under an old key 10 s after a rekey.
One ack did arrive after `revoke` had returned, for a packet from before. Meanwhile 0.1.0's `send` saved three backlogs of 20,000 reports.

With 1.5 s more for every sync, four of five servers were restarted. No ack came for 40 s on A, 50 s on C, and about 55 s on 0.1.0. The cause was not looked into.

## Tests that were changed

| Change | As strict? |
|---|---|
| `overload.rs` | On even routes. Uneven ones have a later deadline, as [its entry](bulk-on-credit.md) says |
| `a_follower_takes_no_more_than_its_disk_may_owe` | In the bound that it names. Catching up now has twice the rounds |
| The unit tests of the old shedder | Gone with it. That backlogs give way when reports fill the cores has no unit test now |
| The five nearest sites, in cases that lose servers by number | Yes. But those cases no longer try the default spread on six sites or more |
| `anycast.rs`, `zones.rs`, `restarts.rs`, `full_disks.rs`, `queries.rs`, and the layouts' expected sites | Yes |
| `regions.rs` | Its assertions are the same. It no longer tries `recover` straight after a removal |
| The judge's allowance for bug 455 | No: it passed a lost span that began at date 0. It now refuses that in a query, and a doctored record shows so |
