# Bug 455: after an unsafe recovery, a read by date was short

Status: fixed. Found by an independent check of [lost spans](lost-spans.md), on real processes.

Three voters saved two reports, and were lost. After `unsafe-recover`, a query, an export and the feed of those dates were all empty, with exit status 0.
Only a cursor from beyond the cut was refused ([bug 47](bug-047-the-feed-skipped-after-an-unsafe-recovery.md)), and only the table listed a gap.

Each recovery's cut is now a lost span, from the shard's last report until the log went on. That is the span which the table gives.

| Option | Why not |
|---|---|
| Store a span from the last *entry* that was kept | It would refuse fewer dates in an idle shard. But it changes how entries are applied, so it would do nothing for a group that 0.1.0 had recovered |
| Count only the shards that lost three voters | No cut records whether its shard did |

The cost is that a shard which lost nothing refuses those dates too. A site that is added later has a cut as well, so a span begins no earlier than its log.
A child gets its parent's spans at a split, but only on group version 2. One that was split off before then at first still answered a query of those dates.
It now sends such a query on to its parent, which refuses it. To have the child fetch the spans once would have needed a new command, and so would have left the time before the upgrade is finalised.
The cost is that, after any unsafe recovery, a query of dates from before a split needs the parent even if that has none of the vehicle's reports.

The recorder's judge now allows a refusal after an unsafe recovery, if the dates asked for meet the gap, and the gap ends before the recovery did.
For a query, the gap must also hold no report that the vehicle is known to have kept.
The test is `histories/unsafe_recovery_answers_dates_short.py`.
