# Bug 3146: a late list of endings is named, but not applied

Status: fixed. It is what was left of [bug 3142](bug-3140-faults-of-the-list-of-endings.md).

If the list turned up after an unsafe recovery, or its shard was given up, `unsafe-recover` only exited 1 and named the commands to repeat. Those also ended what had come since.

**Cause.** The shard has given the erased numbers out again, or has no log that could take the entry.

**Fix.** We had thought that a shard must find the van's count at the cut. The command can, with the calls that any admin has.

- **An erasure.** A query of its date is refused with the lost span that swallowed it. A binary search then finds the van's first report after that span, and those before it are erased, up to the entry's own number. A shard that is given up has saved nothing since, and needs no search.
- **A revocation** is repeated if the van still has that key.
- **A new key** is given again if the van has its first key, or one that the list shows to be earlier.

The rest is still named, with exit 1: a date that is in no lost span, a report that is dated within it, or a key that may have been given since. To guess there could destroy a later report, or lock out a later tracker.

| Option | Why it lost |
|---|---|
| The shard searches by position, which no clock can upset | It needs a read from disk between a call and its entry, and a new format |
| Repeat `erase` as it is | It destroys the later reports |

Dates misled the search if the clocks had stepped across the whole span, which was [bug 3290](bug-3290-a-late-list-erased-later-reports.md).

**Tests.** `histories/endings_that_a_recovery_cannot_take.py` with `late` and `hidden`, `histories/list_of_endings_outlasts_the_disks.py late`, and `histories/given_up_shard_lacks_a_listed_erasure.py`.
