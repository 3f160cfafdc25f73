# Bug 244: a restore advised deleting the only copy of the archive

Status: fixed.

Found by a tester of the operator's tools.

`restore --in-place --from B` ended by telling the operator to delete the group's folder in B, whenever the copies named another URL. It said so when the copies' store had been given up, when B was that same store under another name, and in a rehearsal, where B was the running group's. Doing as told destroyed every archived report.

The command compared URLs as strings, and looked at neither store.

It now advises a deletion only if the group has claimed its own store, if an object that a server has just written there does not show in B, and if no shard's leader finds an object missing there. If any of that fails or cannot be found out, it says to keep B, and why. A rehearsal gives no such advice. A store that turns out to be the group's own gets no note that the group has left it.

It costs one listing of the archive, after the group has opened.

`restore_advises_deleting_the_only_store.py` shows it with `moved`, `emptied`, `alias` and `rehearse`. With `whole` it checks that the advice is still given where it is right.
