# Bug 1603: a packet that waited in a server was dated late

Status: fixed for whole seconds. The rest is a limit, since [`made_ms` is a bound](made-ms-is-a-bound.md).

An age counts back from when the leader takes the report. A leader keeps a packet behind a gap for up to 3 s, and a receiver sends one again for up to 10 s, and neither added that wait to its ages.

Both now add its whole seconds. To round up could date a report too early. So a report is still late by the rest of a second, which `known_issue_1603_...` shows. Finer ages would change packets, entries and the feed. Waits for credit and in a paused server are added too, since [bug 1783](bug-1783-a-paused-server-dated-reports-late.md).

The tests are `a_kept_packets_reports_age_while_it_waits` and `a_resent_packets_reports_age_while_it_waits`.
