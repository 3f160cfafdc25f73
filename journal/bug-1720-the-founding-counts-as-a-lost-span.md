# Bug 1720: after a restore from disks, the founding counts as a lost span

Status: open. Found by the recorder, once its judge asked whether each lost span began too early.

A group that had never had a blackout was restored from all its disks. Each query with an end date and no start date was then refused, for a span of about 0.3 s at the group's founding, when no vehicle had been enrolled.
It showed in three runs of three. No answer is wrong, and a query that starts after the founding is answered.

**Cause,** from reading. A restore doubts every blackout in a shard's calendar, since any may have been a return to snapshots. The calendar has one for each change of era.
At the founding, leaders start eras of their own and then join the latest, so a shard that has already committed an entry changes era.

No fix has been tried. Two short ones would turn a refusal into a short answer:

- To pass over blackouts from before a shard's first report. Snapshots may be of a shard that had no report yet.
- To pass over short ones. A blackout's length is measured by wall clocks.

The entry does say that its leader counted through the gap, with `EnterEra`. The calendar would have to keep that, in group version 3, and `doubt_every_blackout` to leave those out. Groups that were founded earlier would keep the span.

**Test.** `sources/founding_counts_as_a_lost_span.py`. It is `manual`, since a race decides whether the van's shard changes era. The recorder's rule in `rules/lost_spans.py` excuses this span until then.
