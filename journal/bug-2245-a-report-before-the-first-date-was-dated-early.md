# Bug 2245: a report from before its boot's first date was dated hours too early

Status: fixed by [a later design](made-ms-is-a-bound.md). The rest of this entry is from before that.

A report waited through a night with the tracker off. In the morning another was pushed before the first GNSS fix. After one more reset, that 60 s old report was dated 28,859 s ago.

A boot with no date goes on from its last report's time, which was a true date. So the new report's time is a guess that looks like a true one. What marks it as a guess is only in RAM ([bug 1001](bug-1001-setting-the-clock-misdated-reports.md)), and the next date adds the night to its age. By reading, since bug 2242's fix that is so even if the very last report has no time.

**Tried: store no time for a guess.** If the clock is past 2³⁰ and the boot has had no date, the report goes undated. With the C library, these were the ages given to a report that was 60 s old:

| The date comes | Today | With that change |
|---|---|---|
| before the push | 59 s | 59 s |
| after it, with no reset | 59 s | 0 s |
| after it, and a reset follows | 28,859 s | 0 s |
| only after a reset | 28,859 s | 0 s |

None is early then. But the second row is the usual morning, and is right today. A tracker that spent hours with no fix would lose every time from them. So the change was dropped.

| Not built | Why not |
|---|---|
| Mark a guess by the time's top bit | Release 0.2.0 would put its clock 68 years on, and true dates have that bit from 2038 |
| Keep guesses in a lower range | They would seem older than an earlier urgent report, and be pointed past |
| Keep the span of guesses, and the jump after it, in the checkpoint | The best lead, since earlier releases ignore bytes at a checkpoint's end. It needs a new method of `Outbox`, and one span does not cover two such mornings |

Firmware avoids it by calling `wrenfield_set_date` before each boot's first push, with any clock that runs while it is off.

The test is `known_issue_2245_a_report_from_before_its_boots_first_date_is_not_aged_by_the_next_boots`, which is expected to fail.
