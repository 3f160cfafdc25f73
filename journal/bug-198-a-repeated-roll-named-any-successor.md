# Bug 198: a repeated roll named any successor

Status: fixed.

Found by a tester of the root key's commands.

`root roll` was repeated from the same folder with another file as `--next`. It ignored that file, and still said to move it offline as the next successor. An operator who kept only that key could never have replaced the root again.

A repeated roll now refuses a `--next` that has another key than the one that it named. A missing file is no error, since the operator was told to move it away. The command calls a file the successor only if it has that key.

`commands/repeated_roll_names_any_successor.py`, in `testing/reproductions`, shows it.
