# Bug 169: `recover` took a thief's names for servers

Status: fixed.

Found by review of the fixes of bugs 122 and 130.

The plan copies the names of servers that were added elsewhere from a directory, which a thief can write. `remove --now` had stopped believing those, but `recover NAME` still did, and removed an honest server in the thief's place.
It also kept a false name, though it was given the plan that had the true one.

`recover` now takes a name only for a server that was described in this folder. A name is part of what `--plan` corrects, and of the text that `--vouch` confirms.

`recover_neither_removes_a_server_by_a_thiefs_name_for_it_nor_keeps_that_name`, in `tests/processes/stale_folders.rs`, shows it.
