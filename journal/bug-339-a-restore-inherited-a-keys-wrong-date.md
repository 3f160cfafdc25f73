# Bug 339: a restore inherited a key's wrong date

Status: fixed. Found by a tester of the fix of [bug 321](bug-321-restore-in-place-believed-the-operators-clock.md).

After the cold copy, `rekey --fresh` was run with the operator's clock an hour ahead. The group then went back to the copy twice, the second time with an old copy of `authority/`, and every clock was right.
One server booted on its disk of the lost history, and the four restored servers stopped.

Each key is dated after the last, so the first restore was an hour ahead too, and outranked the second. The command had checked only its clock.

`restore --in-place` now refuses if the folder, the copies or a backup has a key of the present root that is dated more than a minute ahead. That covers every command that makes a key, and holds up no rekey after a theft.
The cost is that the operator must wait for that date, or give `--trust-clock`. With the flag, the restore is dated ahead as before, and the error says to restore from no older folder until then.

By reading, a `root roll` with a fast clock in the lost history can still defeat the fix of [bug 281](bug-281-a-lost-historys-later-root-stops-the-restored-group.md), if the folder has missed that roll. We did not try that.

`restore_inherits_a_keys_wrong_date.py` failed without the fix.
