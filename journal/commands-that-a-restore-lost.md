# Commands that a restore lost

Bugs 901, 1762, 1763, 1765 and 1900 have one cause. A mailbox took an id for the whole truth about a command, even after it had forgotten or lost that id.
The rule now is that whoever still knows says so. The sender knows when it first signed a command, and the vehicle knows which command it has.

## Repeats

Take two histories with the same backup. In one, a sender sends `unlock` under a key and cancels it, before the vehicle hears of it. In the other, it does nothing. Both are restored, and the sender then signs `unlock` under that key, with today's date.
The servers, the vehicle and the call are the same in both, byte for byte. So no rule in servers or vehicles can stop the first and deliver the second.

| Option | Outcome |
|---|---|
| **The sender repeats the first dates** | Chosen. The repeat is then a late copy, which mailboxes already refuse or order by its dates, on any group version. One rule is new: what was signed before a loss is held |
| A field in the API for the first date | 0.2.0 refuses unknown fields, and settings would be ordered by a date that nobody had signed |
| Hold every command for 30 days after a loss | It covers senders that keep nothing. But every command would need an admin, who knows no more than the mailbox does |
| Replace no setting for 30 days | A parked van would do a stale `unlock` before its `lock`, with no repeat at all |
| Revive the replaced value if the vehicle calls its successor a repeat | `replaced` would not be final, and it does nothing if the vehicle never had the first |
| Hold what is signed up to 5 minutes after the loss, for fast clocks | It holds every new command just as the group returns. Without it, a copy is missed only if its sender's clock was ahead by more than the time from the send to the end of the restore |

`command send` saves the dates before it calls a server, for each vehicle, since one key may go to other vehicles weeks later. It uses the sender's folder, which outlasts a restore. To fail on a read-only folder would have stopped senders that work with 0.2.0.

**Cost.** Two syncs for each call, and 32 bytes for each vehicle, up to about 128 MiB, which each run reads. A command that never arrived needs a new key once its first dates are too old. None of this was timed.

## Results

A receipt now has a digest of its command's sender, setting and payload. The narrowest path has room for 4 of its 8 bytes beside the longest result. The inbox's record keeps its layout.

A receipt with no digest counts only for a letter that this history offered, or that was signed before a loss. Otherwise its result is kept with no sender, and the waiting command is offered as usual.
A Rust or C vehicle of 0.2.0 then repeats the result if the payload is the same, and rejects the command if not. Its Python example rejects both, so there only admins and readers get the result.

The stray result takes the inverse of the id. Two letters under one id would overwrite each other in any reader of the feed.

## Cancels

For 30 days after a loss, `cancel` needs `--force` ([bug 1441](bug-1441-a-cancel-succeeds-for-a-command-that-a-restore-lost.md)). We found no safe way to narrow that.

| Doubt only | Why not |
|---|---|
| What was signed before the loss | A repeat from 0.2.0 or another machine is signed after it |
| What the sender's folder does not call new | A folder cannot know what its copies have sent |
| Ids that come from a key, by putting the date in random ones | It leaves the usual case as it is. And a cancel would be final only if no clock was 5 minutes wrong at the restore |
