# Bug 167: a roll from a backup named another successor

Status: fixed.

Found by the matrix of commands and folders.

`root roll` was repeated on a backup of the folder, without `--next`. It made a new successor and recorded it before it looked at the group, which had been given another by the first roll. The folder and the group then disagreed about the next root.
A backup that had missed two rolls was told to run the first again, which could never succeed.

`roll` now looks first. If the group has had that roll, it changes nothing unless `--next` is the successor that was named then. If the group has had the next roll too, it notes the retirement that must have come between, and asks for the next key.
With no group in reach, the operator must still name the same successor, as the guide says.

`a_backup_that_repeats_a_roll_names_no_successor_of_its_own` and `a_backup_follows_two_rolls`, in `tests/processes/stale_folders.rs`, show it.
