# Bug 378: a store that was left outlasted a purge

Status: fixed.

The guide moves an archive by copying it. The group then forgot the old store, and `erase --now` said that the bytes were gone while that store had them all.
`erase_now_fails_until_a_store_that_was_left_is_declared_wiped` showed it.

From group version 2 the directory lists each store that is left, in the same change that leaves it. By [the rule of bug 377](bug-377-a-former-holders-log-outlasted-a-purge.md), the command fails until an operator declares it wiped.
Version 1 has no such list, so a group that has been on it has one more entry, for any earlier store. A shard that has never had a store waits for none. `released/erase_now_across_an_upgrade.py` checks both.

| Option | Why not |
|---|---|
| Have the servers purge or list the old store | Their keys may no longer open it. An unmounted folder looks empty. And two URLs may lead to one store, where deleting would lose history |
| Drop a store from the list when the group returns to it | It has missed the purges in between, and no purge is repeated for it |
| Succeed on version 1, with a warning | That is the bug |

A restore takes the list back with the rest of the directory, so it lacks a store that only the lost history used. A thief who could write the directory could also shorten it.
