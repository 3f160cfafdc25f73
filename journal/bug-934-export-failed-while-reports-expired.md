# Bug 934: a plain `export` failed while reports expired

Status: fixed. Found by a tester.

If the oldest flush expired between two pages, the second was refused, as for any cursor. An export with no `--since` wants only what is kept, so it now begins again.
The first fix went on instead, which was [bug 1321](bug-1321-an-export-had-a-hole.md). The test is `first_export_fails_while_reports_expire.py`.
