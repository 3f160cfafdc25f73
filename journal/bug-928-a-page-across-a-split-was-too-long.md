# Bug 928: a page across a split had over 4,096 reports

Status: fixed. Found by a tester of readers.

Each shard kept to the limit, but the server that joined their pages went by the caller's limit alone. It now keeps to both. The test is `page_across_a_split_has_too_many_reports.py`.
