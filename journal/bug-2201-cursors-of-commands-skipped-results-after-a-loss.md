# Bug 2201: after a loss, the cursors of the feed of commands skipped new results

Status: fixed. Found by a tester of readers.

**How it showed.** Clocks were an hour fast at one cold start. After a later restore or unsafe recovery, `command feed --cursors` printed nothing for a new result, and exited 0.

**Cause.** A cursor was only a shard and a change's number, which is group time. The new history's time was below the lost one's.

**Fix.** On group version 4 a cursor has a `Reading`: the group's history, and its count of unsafe recoveries. If either has changed, the shard's feed begins again from 0.
`had` says which forgotten results the reader has not missed. At a loss it is cut back to the start of the shard's last lost span, and never lies in the future.

| Option | Why not |
|---|---|
| Keep numbers rising across a loss | Nothing that survives knows how far the lost history got, and a number has only two bits to spare |
| Begin again only if the cursor is in the future | It misses a reader that returns late. It is kept for cursors with no history |
| Go back only to the shard's cut | A child does not inherit its parent's cuts, so one that is split off again would go back too little |

**Cost.** An unsafe recovery makes every shard give its commands again, even one that lost nothing. A cursor is about 40 characters longer.

**Cursors that name no history.** Those of 0.3.0 and before were caught only while they lay in the future. A group of version 4 that has ever had a loss now refuses them, but for the start of a root, and `command feed` goes back to that.
To begin again in silence would have served an unsplit shard, but such a cursor may name a lost split's child. A reader of a group whose loss was long ago is given the kept commands once more than it needs.
The first try looked for a restore in the directory, and the test showed that a group which is restored to a new id has no sign of it there. So the shard's leader decides.
A closed shard now names the history in its children's cursors. Otherwise a new reader would have been led to cursors that were then refused.

By reading, a reader that is away for two losses is given every command that is kept, but may not be told of a result that was forgotten between them, if time went back at the first.

**Tests.** `mailboxes/feed_of_commands_after_a_loss.py` with `restore`, `late`, `behind`, `unnamed`, `unnamed-late` and `recovery` each failed without the fix.
The `recovery` case checks that the feed begins again, and does not make time go back. The tester's script does, and holds.
