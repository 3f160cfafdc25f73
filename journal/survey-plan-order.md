# Survey, plan, order

## The problem

Each command that uses the root key decided for itself whom to believe. `recover` mixed its calls, its rules and its questions in one function, so the simulation could not run it.
The simulation had a copy that knew only the founding servers, and refused nothing. And an operator may take minutes to answer a question, after which the order was obeyed whatever had happened meanwhile.

## The design

The crate `orders` has no I/O. It reads a `Folder` and some `Servers`, which the command line and the simulation each provide.

- `belief.rs` has the commands' arithmetic: what most servers say, who is removed, and which directory is the usual or the latest.
- `recover` takes `Findings`. They give a `Plan` or a refusal, and only a plan can be signed as an `Order`.
- Every fresh rekey, roll, recovery and unsafe recovery begins a series. The authority makes one only from `Verified`, which only a survey produces. So does a change of mandate.
  Tests that play a thief call `unsurveyed_series`, which is public, so this stops a slip and not a wish. Credentials and claims are still signed without that type.

`rekey --fresh` now takes two surveys, and not three. It and `recover` each keep one before the slow look at the backups, and one after it, since the answers that are signed must be fresh.

## What the servers check

| Order | Precondition |
|---|---|
| Any new series | Its number and date are later than the server's |
| `rekey --fresh`, `remove` | No removal is a log's third |
| `unsafe-recover` | It counts as a new one, and every log has a holder or an heir. **New:** it includes every earlier unsafe recovery |
| `recover` | **New:** it undoes no removal of a member but those in `--reinstate`, and it knows of every unsafe recovery |
| A mandate | It follows the last, and allows the present settings |
| `archive set`, `retain` | The mandate allows it. The archive's epoch is the one that was checked |
| A claim to a prefix | Its root is still listed, and has no rival |
| `safe-to` | The reservations are those that were seen |
| `bootstrap` | The replicas are the incarnations that were asked |
| `erase` | It names a sequence number, so a stale one erases less |
| Credentials, `upgrade --finalise` | None. They only grow |
| `root roll` | Only that of any series |

The new checks apply from group version 2. Without them, a server that an admin removed while `recover` waited for its answer was taken back, and given the new secret.
That server is not told of its removal, so it still takes the order itself, and so may one that has yet to hear. The refusal therefore names it, and the next run makes another secret.
A thief can hold `recover` off once for each server, by removing it, unless `--reinstate` names them all.

Two stale surveys stayed unchecked, since a thief could fail the check for ever. A roll drops what the old root signed after the survey, and `recover` left out a server that was added after it, until [bug 1982](bug-1982-recover-drops-a-server-added-meanwhile.md).

## Three faults in `recover`

| Fault | Fix |
|---|---|
| It asked about a removed server because a new, empty replica named its log's first voters | A replica's voters count only if no other has applied a later change of membership. To leave out only the empty ones would have missed those that are replaying the log |
| Bug 760: it forgot the archive of a sound group. Archived reports could not be read, and `revoke` succeeded with no backup | An archive that the root's mandate allows is no thief's, so it is only paused. Until an upgrade is finalised there is no mandate, and it is still forgotten |
| A mistyped id was taken without a word, so the stolen server got the new secret | It asks if no record, directory or log knows the id |

## The storm of restores

`wrenfield-simulation --restores` puts one of three upheavals between each group's two copies of its disks. Each copy is hot or cold, and the restore may be given both, and the abandoned servers' disks too.

| Upheaval | Its judge |
|---|---|
| `recover` from a folder that has missed an added server, a removal and splits, during the repair | It refuses for just those two servers, and then asks nothing. No server, shard or report is lost |
| An unsafe recovery before all is archived | A shard that lost two servers loses nothing. Any other keeps its counts, and all that the store had. The rest is refused as lost |
| The same, after two survivors were down | Likewise, but a count may fall as far as what they had been sent |

The ordinary storms are unchanged. A stale folder's files, such as its root and its credentials, are still tested only on real processes, by `folder_matrix.rs`.

Seeds 0 to 8, 10, 14 and 16 pass. They found no fault in the product, and two in the simulation.

- The judge of copies wanted a file of a part that had been given up. The parity is made again as if such a part were empty, so the judge now counts it so, after an unsafe recovery only.
- An upload landed in the old group's folder just after the storm had deleted that, and a purge rightly waited. The storm now deletes it again, as `status` says to.

## Options

| Option | Why not |
|---|---|
| Put only the last step of the plan in `directory`, beside `Abandonment` | Bugs 21, 22, 122, 169 and 175 were all in the roll call, which the simulation would still have skipped |
| Give the simulation a real `Authority` | It reads files and the clock, and draws its own secrets, so no seed would replay |
| Refuse `recover` unless the directory's version is the one surveyed | A thief, or the planner, makes new versions all the time |

## What could be deleted

Almost nothing, and the whole is longer: 103,354 lines of product became 103,560, by `scripts/count-lines`. The crate's two traits and the new checks cost more than was saved.
Two functions that only a restore in place had called are gone, as is a cure's own case for a shut group. A search for unused items found no others of that kind, and one for repeated lines found no shared logic in these commands.

The three files named `histories.rs`, `pedigree.rs` and `owner.rs` [stay](every-restore-a-new-group.md#what-stays) for as long as a group that release 0.1.0 restored in place must be served.
