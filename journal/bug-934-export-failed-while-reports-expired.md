# Bug 934: a plain `export` failed while reports expired

Status: fixed. Found by a tester.

If the oldest flush expired between two pages, the second was refused, as for any cursor. An export with no `--since` wants only what is kept, so it now says so and goes on.
That reads part of a segment again, so the reader remembers each session's last number, and drops repeats. The test is `first_export_fails_while_reports_expire.py`.
