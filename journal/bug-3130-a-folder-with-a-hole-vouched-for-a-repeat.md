# Bugs 3130 and 3131: a folder that had missed a command took its repeat for new

Status: fixed. Found by a tester of commands.

**How it showed.** A restore lost a command and its cancel. Its key was repeated from another folder, `command send` exited 0, and the van unlocked.

| Bug | The folder | Cause | Fix |
|---|---|---|---|
| 3130 | A standby, which first sent after that command and before the restore | Its record was compared with the end of the loss | It is compared with the beginning of the earliest loss of the last 30 days |
| 3131 | One that came back from a backup, as it would after the same disaster | A record began with its first entry, so an old copy looked whole | A record begins no earlier than its file was made |

A file's inode number would also show a copy, but it is used again on a new disk, and is unstable on some network file systems. No copying tool can set the date of making.
The price is that a whole copy is doubted too, so a sender that moves during or after a loss needs `--new` for 30 days.

## What is left, and why it is a limit

| Case | Why nothing can know | The guide says |
|---|---|---|
| Two folders were both sending all through the lost time, and one repeats the other's key | The group has lost the first, and neither folder sees the other | Repeat from the same folder |
| A sender's machine goes back to a snapshot | Its files keep their dates | Use a copy of the folder |
| A program signs an id anew | Those bytes are a new command's | Save the signed body, and heed `unsure_since_ms` |
| Two commands have one id, on a vehicle of 0.3.0 | Its receipt has only the id | Take ids from keys, or at random |
| Over 1,024 commands have pushed out a key, and the repeating folder sent some of those | A mailbox keeps no date for what it pushed out. To assume the earliest would refuse every key of a busy sender's first month | That is a key's limit. Repeat from the same folder |

**Test.** `mailboxes/repeat_from_a_folder_with_a_hole.py`.
