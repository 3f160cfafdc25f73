# `made_ms` is a bound

## The problem

Four bugs gave a report a wrong time of making, with no sign. Two made it too early: a step of the vehicle's date ([1001](bug-1001-setting-the-clock-misdated-reports.md)), and a report from before a boot's first date ([2245](bug-2245-a-report-before-the-first-date-was-dated-early.md)). Two made it too late: whole seconds ([1603](bug-1603-a-packet-that-waited-in-a-server-was-dated-late.md)), and a lost preface ([1326](bug-1326-a-report-that-only-just-fitted-lost-its-time.md)). With errors both ways, the field promised nothing.

## The design

`made_ms` is now the latest that a report can have been made, and with none the time is unknown. The wire protocol and the API's fields are as they were. The late cases keep that promise, so they are limits. The early ones broke it, and are fixed in the vehicle.

Reports are stamped by a clock that counts only time that has passed. The outbox's checkpoint keeps 56 bytes about it, unless they are all zeros:

- **How far the date has been set forward while the vehicle ran.** A jump between two dates was taken for a sleep. The C header already asks for a `now` that runs through sleeps, so it is now a setting. The Rust client's date is never set, so it calls `set_steady_date`, and its sleeps still count.
- **Which stamps were guesses, and how far behind they proved to be.** That is the lead which bug 2245 left, with three spans for its one. A fourth merges the oldest two under the greater correction, which errs late.

A date that is behind the last report counts as no date. Otherwise a flat battery at one boot would age that boot's reports at the next. The date that follows it is [a setting](bug-3150-a-date-after-a-wrong-one-aged-reports.md).

## What lost

| Option | Why not |
|---|---|
| Give an earliest time too | Nothing bounds the time for which a vehicle was off, or a packet was in a modem's queue. Deployed firmware sends a fresh report and one with no time alike. Any earliest time would be a guess |
| Flag each age that spans a boot | It needs a new extra, and a column in every stored form. Deployed firmware would never set it, so its absence would mean nothing |
| Ages in milliseconds | It changes packets, entries and the feed, to gain under a second beside a radio's delay that stays unknown |
| Refuse a push that leaves no room for its age | The path's limit is not known at the push, and a report matters more than its time |
| Count no time off once a report has been stamped with no date | It takes 8 bytes, but a van that pushes before its first fix would have its whole backlog dated a night late |

## What is left

A date that is set forward while the vehicle is off reads exactly as more time off. To count neither would date every report that waits through a night late by that night. So the bound at first assumed that it does not happen. Now [the caller says](time-off-is-vouched-for.md).

The tests are in `tests/protocol/times.rs`. `no_life_of_boots_and_settings_dates_a_report_before_it_was_made` tries 200 random lives.
