# Bug 264: `restore` without `--plan` left out the servers that a provisioner had added

Status: fixed.

Found by a tester of the restores.

A provisioner added a sixth server. `restore`, which promises the old addresses, then founded a group of five, and said nothing of it. It took the servers from the authority's folder alone.

It now compares that with the latest backup. If that has servers added or removed which the folder lacks, it names them, changes nothing, and asks for `--plan`.
It does not take them from the backup, which lacks their settings, and in which a thief may have written them.

`commands/restore_leaves_out_added_servers.py` was broken before the fix, and holds after it. It follows the advice. A removal has no test of its own.
