# Bug 4046: the feed skipped kept reports, after an expiry beside slow clocks

Status: fixed. A tester who recorded clients under faults found it.

A reader was refused with 410, and went on from the date that it was given. Meanwhile expiry had moved into a spell of slow clocks. It was not refused again, and caught up without 39 reports that a query still gave.

**The cause.** A new cursor passed if its date was no earlier than that of the oldest report, which had stepped back. It then began where its date next came, after the slow spell.
That rule was there so that a spell of fast clocks, long expired, would not keep out every reader whose date it had leapt over.

**The fix.** A new cursor is refused if the clocks first showed its date at a position that has expired. A leap or a blackout shows no date. The date that a refusal gives always leads on, from the oldest report.
A cursor by position in the refusal would also have worked, but not for programs that go on by the date, as the guide says.

**The cost.** If clocks step back by more than the retention, a reader that begins at a date which has now come twice is refused, and must go on from the oldest report.

**Tests.** `a_new_reader_is_refused_if_its_date_has_expired_whatever_the_clocks_did_next`, and `answers/feed_skips_kept_reports_after_an_expiry_and_slow_clocks.py`.
