# Bug 2201: after a loss, the cursors of the feed of commands skipped new results

Status: fixed, except for cursors that name no history. Found by a tester of readers.

**How it showed.** Clocks were an hour fast at one cold start. After a later restore or unsafe recovery, `command feed --cursors` printed nothing for a new result, and exited 0.

**Cause.** A cursor was only a shard and a change's number, which is group time. The new history's time was below the lost one's.

**Fix.** On group version 3 a cursor has a `Reading`: the group's history, and its count of unsafe recoveries. If either has changed, the shard's feed begins again from 0.
`had` says which forgotten results the reader has not missed. At a loss it is cut back to the start of the shard's last lost span, and never lies in the future.

| Option | Why not |
|---|---|
| Keep numbers rising across a loss | Nothing that survives knows how far the lost history got, and a number has only two bits to spare |
| Begin again only if the cursor is in the future | It misses a reader that returns late. It is kept for cursors with no history |
| Go back only to the shard's cut | A child does not inherit its parent's cuts, so one that is split off again would go back too little |

**Cost.** An unsafe recovery makes every shard give its commands again, even one that lost nothing. A cursor is about 40 characters longer.

**What is left.** 0.2.0's client parses cursors, and refuses the new form. So it is given the old one, as every reader is until the upgrade is finalised. Such a cursor is caught only while it is in the future. It has no room to say more.

By reading, a reader that is away for two losses is given every command that is kept, but may not be told of a result that was forgotten between them, if time went back at the first.

**Tests.** `mailboxes/feed_of_commands_after_a_loss.py` with `restore`, `late`, `behind`, `unnamed` and `recovery` each failed without the fix. `unnamed-late` is expected to fail.
The `recovery` case checks that the feed begins again, and does not make time go back. The tester's script does, and holds.
