# Bug 4051: a retry by another path lost a report's time

Status: fixed. Found by a tester of vehicles.

After a spell in which a radio dropped long datagrams, eight lines of eight had no `made_ms`, and `--newest` gave each in place of a later urgent report.

Such a report goes bare, behind a preface that only one server keeps. The vehicle did not note which path the preface had taken, and sent its retries by others.

A packet's path is now chosen before its contents, and a report goes bare only by its preface's path. By any other it has a new preface first, which costs a round trip. Keeping prefaces in the shard would also end the limit for a route that changes, but needs a new format.

The test is `a_report_keeps_its_time_though_its_retries_go_to_other_servers`. The rig had kept one table of prefaces for all addresses, which hid this.
