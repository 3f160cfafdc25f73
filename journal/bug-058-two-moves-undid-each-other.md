# Bug 58: two regions' moves undid each other

Status: fixed. Found by the review of 7bb62ac.

Two `archive set` commands overlapped and both succeeded. The slower put the other region back in its old store.

The command wrote back all the settings that it had read, however long its checks had taken.

A change now names the epoch of the settings that it replaces, and the control group refuses it if they are others. The command then begins again from
the new settings, checks included. A pause is still of every region, and any `archive set` ends it. A region whose copy has thereby fallen behind is
told that its new store lacks objects.

`two_moves_undo_each_other.py` shows it. Both commands now succeed, and both moves stand.
