# Bugs 3140 to 3144: faults of the list of endings

Status: fixed. Found by a tester of [the list](one-list-of-endings.md), on real processes with default settings.

## 3140: an edited line destroyed another van's reports

A line was copied, and given another van's session. The next unsafe recovery erased that van's reports, and said nothing.
The first design left lines unsigned, since whoever can write the folder has an admin's key. But lists are joined from several machines, and are edited by hand.

| Option | Why it lost |
|---|---|
| A checksum | It stops a slip, and no forger |
| The shard tags its answer | Every recovery replaces the group's keys, and a stolen server could tag anything |
| The admin signs, and the line has the root's record of that key | The group has no record of an admin that was issued offline, and that admin's folder has none either |
| **The admin signs, and the line has its certificate** | Chosen. Every admin has one |

The command checks each line of the group before it changes anything, and one bad line refuses the whole list. To skip it could undo an erasure in silence.
`root retire` drops a root from `root.pem`, so it now keeps that certificate in `authority/retired-roots.pem`, which nothing else trusts.

**A limit.** A key that has since been ended still passes. Its honest lines must last, and nothing dates a signature. Such a thief must also get a line into the operator's file.

## 3141: a folder with no list ended the wait

After an interrupted recovery, `--repeat-endings` from another folder gave the waiting shards an empty list. The revoked van was served, and the right list was then too late.
The root's order names a shard only if the list had an entry for it. So a default list that has none is refused. One that has only some cannot be told from the right one.

## 3142: entries that no shard takes were said to be repeated

A shard skips an entry from before an earlier recovery, since it has given those numbers out again. One that is given up takes none. `unsafe-recover` still said that the list was repeated, while erased reports were given out.
To apply such an erasure needs the van's count at the earlier cut, which no log keeps. So the command asks what is now ended of each such van, and exits 1 with the commands to repeat. That costs one committed entry for each, and nothing in a group's first recovery unless it gives a shard up.
A later, partial erasure [hid an earlier one](bug-3145-a-partial-erasure-hid-a-listed-one.md) from this check. That the entries were only named was [bug 3146](bug-3146-a-late-list-is-not-applied.md).

## 3143: `confirm` refused when there was no archive

The guide says to run it after a call of the API, and the list matters most with no archive. It now adds the entry. A region with no store also counts as having no archive when the file cannot be written.

## 3144: a second recovery never ended

The order goes on naming the shards that an earlier one named. A shard that loses nothing never counts the new recovery, so it answered "not yet" for ever, and the command never listed the lost history. Such a shard now answers for the recovery that it last counted.

## Tests

`histories/list_of_endings_outlasts_the_disks.py` with `edited`, `interrupted`, `late` and `confirmed`, `histories/given_up_shard_lacks_a_listed_erasure.py`, `histories/second_recovery_waits_for_a_spared_shard.py`, and `crates/tools/authority/tests/founding/endings.rs`.
