# Bug 335: a leader's restart aborted the read of a store

Status: fixed. Found by a tester of the fix of [bug 294](bug-294-archive-set-moved-to-a-garbled-copy.md).

`archive set` has each shard's leader read all its objects, which may take hours. If one leader restarted, the command failed, said that the server could not use the store, and had to read everything again.

It asked only the leaders that it had found at first, and took any error for the store's.

After a passing refusal it now looks for that shard's leader again. That shard is read from its start, and the others go on. It gives up if a shard has no leader for 10 s, or its leaders refuse for a minute, and then names the shard and not the store.

`archive/restart_aborts_the_read_of_a_store.py`, in `testing/reproductions`, fails without the fix.
