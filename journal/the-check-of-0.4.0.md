# The check of 0.4.0

This check was made by someone who wrote none of the servers' code. [The list of promises](../testing/audit/promises.md) says how each is checked, and [one command](../testing/audit/README.md#the-whole-check) repeats all of it.
It used a release build of 244e1462, with every server its own process. The machine's 28 cores were shared, at load averages of 150 to 285, so no time here means anything.

## What it found

| Bug | What | State |
|---|---|---|
| [3721](bug-3721-a-held-packets-ack-hid-a-command.md) | The ack of a packet that had overtaken another said that no command waited | Fixed |
| [3720](bug-3720-replays-take-a-vehicles-turn.md) | In an overload that lasts, replays can keep a vehicle from its turn | Open |
| [3722](bug-3722-a-childs-lost-span-begins-in-1970.md) | A child shard's lost span is said to begin in 1970 | Open |

## The judge of commands

[An earlier check](promises-with-light-voters-and-a-relay.md) left a patch that excuses one answer. A restore had lost a command, the vehicle's result was then saved with no sender, and the sender's `status` said `no_such_command`.
[The guide](../docs/commands.md#promises) says that such a result "is in no sender's feed", and that admins and readers see it. Its table of roles lets a sender see only its own. So the product is right, and the patch is applied.

The patch excuses the answer only after a loss, and only while all that is known of the command since is that result. To keep the judge as strict, it now also fails a sender's `status` that *does* show such a result.
Run 3721003 met the same case with `abandon`, which is excused too. `cancel` is not.

## Other judges that were wrong

| Run | The judge objected to | Why the product is right | What the judge demands now |
|---|---|---|---|
| 3721001, 3721002 | `too_old` for a command that ended as `abandoned` | It was signed before a restore, and arrived after a later value of its setting. It may have been offered, so it cannot be called `replaced` | Both the loss and the later value must be in the record |
| 3721002 | A 409 from `erase` | `openapi.yaml` gives that to a call for all of a vehicle's reports, if it has not reported since they were erased | The call must have been for all of them, after an earlier erasure or try |
| Scenario `lost_coded` | 156 acks of three sessions, whose hashes were not those of their reports | After an unsafe recovery the group spoils a hash on purpose. Computed by hand, all 156 were exactly the spoilt hash and what follows from it. The protocol's page did not say so, and now does | The exact spoilt hash, once, after the loss, and only in a session that the recovery named |
| 3721004 | A dated reader's page that stopped short | The new rule forgot that a page may, if its `end` says so. The record lacked that `end`, so this is inferred: a stream gave every report 0.2 s later | The `end` is recorded, and must cover all that was acknowledged |
| 3721001 | Nothing: it missed a forgery | With 7 s of retention, the reports that the forgery called gone could have expired | The forgery takes a report that cannot have |

The first two have new forgeries, which must be caught. None of these changes has had a second reader.
