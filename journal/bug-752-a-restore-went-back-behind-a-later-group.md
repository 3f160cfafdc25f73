# Bug 752: a repeated restore went back behind a later group

Status: fixed. Found by an independent check.

A group was restored, and the new one ran. The same command, with `--to` or `--group`, then succeeded again and gave up the new group's reports and revocations. It looked only at the group that it was restoring.

It is now refused if any store that it is given has a backup of a group with the same root and a later handshake key. So it is if the folder is of such a group, and that was bootstrapped. A restore that never ran has neither, so it can be repeated freely.
`--abandon-later-group` overrides that, and the roll is then called for the later group too. We did not make it a question, since the repeated command already has `--yes`.

Two more mistakes with `--to` are refused: a store that has the old group's backups, and a folder inside a data directory.

With an old folder and a new store, nothing shows the later group. The case is `histories/restore_goes_behind_a_later_group.py`.
