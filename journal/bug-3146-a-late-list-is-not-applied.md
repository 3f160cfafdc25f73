# Bug 3146: a late list of endings is named, but not applied

Status: open, but not silent. It is what is left of [bug 3142](bug-3140-faults-of-the-list-of-endings.md).

If the list turns up after an unsafe recovery, or its shard was given up, `unsafe-recover` exits 1 and names the commands to repeat. Until the operator runs them, erased reports are given out and revoked vans are served. They also end what has come since.

**Cause.** The shard has given the erased numbers out again, or has no log that could take the entry.

**No fix has been built.** The command could repeat `revoke` itself where the key is the same. To repeat `erase` unasked would destroy later reports. A whole fix would erase by date, as a restore does, and so needs a shard to find the van's count at the cut.

**Tests.** `histories/endings_that_a_recovery_cannot_take.py late` is expected to fail. The cases of bug 3142 show that the entries are named.
