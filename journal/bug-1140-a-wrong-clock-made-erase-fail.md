# Bug 1140: a wrong clock made `erase` fail

Status: fixed. Found by a tester of the fix of bug 906.

If a result was dated over five minutes after the asked server's clock, `erase` got 409 and erased nothing, not even reports.

**Cause.** The server compared `commands_before_ms` with its own clock. But `erase` takes that date from the mailbox, where another clock wrote it.

**Fix.** No date is refused. The shard's leader cuts one that is over five minutes ahead of its own to just after the vehicle's last result or held command.

A restore applied such a date again, and so destroyed results and commands from after the erasure. It now skips an erasure that the shard has applied itself.
A shard that came of a later split has no such record, so a restore can still do that there.

**Cost.** An erasure keeps its date. If fast clocks gave it one in the future, then until that date, a further erasure of that vehicle spares no later result.
This comes from reading the code, and has no test.

**Tests.** `erase_is_refused_after_fast_clocks.py` and `restore_destroys_mail_from_after_an_erasure.py`.
