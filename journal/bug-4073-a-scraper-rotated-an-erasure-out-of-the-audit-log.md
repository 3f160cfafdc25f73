# Bug 4073: a scraper rotated an erasure out of the audit log

Status: fixed. Found by a tester of suspected bugs.

160,000 checks of health with long URLs took two minutes, and left the erasure's line in none of the eight files. Changes shared their files with reads and refusals.

A target is now cut at 1,024 bytes, and each change is also copied to a rotated file for its caller's role. The whole log keeps every line, so whatever ships it is unchanged.

One file for all changes would not do, since a sender could push an admin's erasure out of it. Nor would "any POST that was not refused": a caller over its share gets 503, and a revoked admin may publish old records for ever. So a call counts only once it has reached the loop, and records count only if they are new and signed.

It costs a thread and up to 128 MiB for each role that makes changes. A key that may make changes can still push out its own role's earlier ones.

`no_read_and_no_refusal_reaches_the_files_that_keep_the_changes` shows it.
