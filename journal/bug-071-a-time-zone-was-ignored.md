# Bug 71: a time's zone was ignored

Status: fixed. Found by the review of 7bb62ac.

`--since 2027-01-04T18:00:09.25+02:00` was taken as UTC, so `query`, `feed` and `export` gave nothing and exited 0.

`humantime`'s lenient parser ignores an offset after a fraction of a second.

`cli/src/times.rs` now parses RFC 3339 with `chrono`, which was already a dependency. It refuses what would have been a guess: a time with no zone, a date in seconds or microseconds, `1 5min`, and a fraction of a second in a setting that is kept in seconds. A script that gave a time with no zone must now add `Z`.

The tests in `times.rs` and `answers/time_zone_is_ignored.py` show it.
