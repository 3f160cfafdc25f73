# Bug 4206: a command that was signed under fast clocks shut its mailbox

Status: fixed. A tester of the core found it.

A sender and most servers were ten days fast while it signed a setting. With the clocks right again, every new value was `too_old`. Once the first had been forgotten, so was every command of every sender, for ten days.

**The cause.** The value that was signed last stands, and a mailbox refuses whatever is older than a command that it has forgotten. Both believed a date in the future.

**The fix.** Such a date gives way, but only to a command whose own date the clocks have shown for the first time within the last five minutes. Ignoring it outright was rejected:
to clocks that are slow now, every recent command is in the future, and an old value would then replace a newer one.

**What it leaves.** When the misdated command's time really comes, others are refused for five minutes, as behind any sender whose clock is that far ahead, and for as long as the clocks had been fast.
Until then, a command that never arrived is no longer refused merely because 32 others have ended within five minutes of its signing.

**Tests.** `mailboxes/command_signed_under_fast_clocks_shuts_its_mailbox.py`, and `slow_clocks_let_no_older_value_replace_a_newer_one`.
