# Bug 1720: after a restore from disks, the founding counts as a lost span

Status: fixed, but for some groups that an earlier release founded. That is a limit, and only [a refusal](flagging-what-nothing-can-know.md). Found by the recorder, once its judge asked whether each lost span began too early.

A group that had never had a blackout was restored from all its disks. Each query with an end date and no start date was then refused, for a span of about 0.3 s at the group's founding, when no vehicle had been enrolled.
It showed in three runs of three. No answer is wrong, and a query that starts after the founding is answered.

**Cause.** A restore doubts every blackout in a shard's calendar, since any may have been a return to snapshots. The calendar has one for each change of era.
At the founding, leaders start eras of their own and then join the latest, so a shard that has already committed an entry changes era.

Two short fixes would turn a refusal into a short answer:

- To pass over blackouts from before a shard's first report. Snapshots may be of a shard that had no report yet.
- To pass over short ones. A blackout's length is measured by wall clocks.

**Fix.** The entry does say that its leader counted through the gap, with `EnterEra`. The calendar now keeps that, and a restore leaves those spans out.

**Second fix.** A group that was founded earlier has no such record. But both releases take a step of the keys at each real blackout. If the first entry and the rekeys explain a shard's step, it has had none. A restore goes by that, and finalising writes it into the calendar.

**Left.** A real blackout, a new series, a recovery or 256 rekeys before the upgrade hide it, since the count does not say which change of era took a step. So does an earlier restore of such a group.

**Tests.** `an_earlier_releases_founding_is_no_blackout`, `a_blackout_before_the_upgrade_puts_the_founding_in_doubt_too`, `a_change_of_era_is_a_doubtful_blackout_only_if_its_leader_did_not_count_through_it` and `sources/founding_counts_as_a_lost_span.py`, which held in six runs of six. That is `manual`, since a race decides how the van's shard changes era. By reading, a new leader that had missed the first era would still leave a span.
