# One list of endings

An *ending* is a revocation, a replaced key or an erasure. The aim was one list of them that only grows, which servers, the store and the operator's folder each have, and of which every recovery and restore takes the union.

## The problem

Two of the three copies existed. A shard's log has its endings, and so does its backup, which a recovery repeats before the shard serves. But a group has no archive by default.
With two servers down, a van was revoked and erased, and both commands exited 0. The other three were lost, and after `unsafe-recover` from the same folder the van was served and its report was back (bug 3009). We had called that unknowable, though the folder could have known.

## Options

None was measured. They differ in what they get right.

| Option | Why it lost |
|---|---|
| With no archive, succeed only once all five replicas have the ending | Nobody could revoke a stolen van while any one server was down |
| Keep the list in the directory, so that every server has it | The directory is copied whole, and into each backup, and the list has no bound. In a group of five the survivors are just the servers that missed it |
| Put the list into the signed order of the recovery | The same size, in the same place. Nothing tells the command which entries the survivors lack |
| Have the command repeat `revoke` and `erase` after the repair | The shard serves the van and its reports until then, and gives the erased numbers to new reports, which the repeat then destroys |
| **The order names the shards that the list concerns, and they owe their endings until they have had it** | Chosen. It is one more source for the step that repeats a backup's, with the same two functions |

## What an entry is

The command does not write what it asked for. It asks the shard what is now ended of the session, and appends the answer. So an entry has the key and its count, the erasure as the log has it, the group, the count of recoveries, and the time.
`wrenfield confirm` does the same for a change that was made through the API.

- **A recovery** takes an entry only if its log has given out no number since. That fails if an earlier recovery came after the entry, or a blackout that was followed by reports.
- **A restore** takes it as a lost history's: an erasure goes by its date, and a key that was given later stays. A van whose new key only the list has is revoked, as `--revoked` does.

Its admin [signs it](bug-3140-faults-of-the-list-of-endings.md).

## Costs

- A shard that the list concerns serves nobody if the command is killed between its order and the delivery. Even a short log takes the list, so with no archive that needs no new server. `status` names the way on.
- With no archive, `revoke`, `erase` and `enroll --replace` fail if the list cannot be written, though the change is in force.
- Each makes two more calls, and commits one more entry.

## What it cannot know

With no archive, an ending that only the lost servers had, and that was ordered through the API or from another folder, is in no list. So such a call [succeeds only once every voter has it](bug-3147-endings-that-no-list-has.md). Operators can share one file with `--endings`.
A name that was blocked for sites which are yet to be added is not in the list either.

## Tests

`histories/list_of_endings_outlasts_the_disks.py`, also with `interrupted` and `restore`. The list would hide a backup or a disk that failed to carry an ending, so every other test runs with `/dev/null` as its list.
