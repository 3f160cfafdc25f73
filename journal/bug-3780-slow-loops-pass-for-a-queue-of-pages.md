# Bug 3780: slow loops pass for a queue of pages

Status: open. It costs only time. Storm 4000168 found it at 8ac896ab: `status` was healthy, and one query was refused as `overloaded` for over 5 s.

Three of five servers had been given turns of 99 ms. Server 4 held the reports, and server 5 led their shard. The round trip between them went from 24 ms to 199 ms.
The [credit](reads-on-credit.md) of that flow of pages took the difference for a queue of its own making, and fell until it sent one part of 1 KiB in each round trip. That is 5 KiB a second, and a page was 21 KB.
Pages then waited for over 250 ms, so the holder refused further lookups. The queries' gate and ration were suspected first, and were not the cause. The uplink's budget was not the limit either, since it had timed its distances again.

A flow learns a longer round trip only in a rest, which comes every 10 s. A flow of pages then believes at most twice its old base and its target, so that it does not take other flows' queue for distance. From 24 ms to 199 ms takes two rests.
`status` names refused queries only once they have gone on for 10 s, and the storm allows 5 s. Neither was changed, so other storms may meet this.

A script asked for 300 old reports four times a second, on three seeds:

| Three servers' turns | Answered, of 20, in each of the first four spans of 5 s |
|---|---|
| 50 ms | 19 or 20 in each |
| 99 ms, seed 1 | 10, 9, 16, 14 |
| 99 ms, seed 2 | 17, 20, 18, 16 |
| 99 ms, seed 3 | 16, 19, 21, 18 |

After that, 18 or more were answered in each span, and all 20 once the loops were quick again. The expected failure is `known_issue_3780_a_few_long_pages_are_answered_just_after_loops_have_slowed`.

| Option, by argument | Why not yet |
|---|---|
| Reset each flow's base when the uplink times its distances again | That takes 12 rounds at the least limit. It would also give pages more room whenever a real queue passes for a longer route, as in [bug 3622](bug-3622-a-queue-passed-for-a-longer-route.md) |
| Take the time spent in both loops out of a round trip | It is the most promising. A receipt does not say how long its request waited, so it needs a new field, and it changes the credit of every flow of pages |
| A least part of 4 KiB | It would quadruple what pages take of a link that really is full |
