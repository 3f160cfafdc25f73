# Bug 926: `vehicles --newest` gave an old report while the store was away

Status: fixed. Found by a tester of readers.

The command fell back on the latest report whenever the newest was absent, even if the server had said why. It now shows that reason, and fails if the report could not be read.
The test is `newest_is_an_old_report_while_the_store_is_away.py`.
