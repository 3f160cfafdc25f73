# Bug 3524: a running shard does not notice that a tail has rotted

Status: open. Found by [the check of the store](the-check-of-the-store.md).

A tail is read back once, and afterwards its leader believes the listing. So if one is garbled later, `wrenfield_archive_lacks_seconds` still says that the store has its reports. The test's restore had 20 of 30.
The restore names the loss and asks, and reads of those reports are refused. The exposure ends when they are archived, after one to three days.

Reading every tail again would double their reads, and a sample of one a round would seldom find it among a busy shard's thousands. A rehearsal reads them all, and a tail that is deleted is sent again.

**Test.** `archive/rotted_tail_is_not_noticed.py`, which is expected to fail.
