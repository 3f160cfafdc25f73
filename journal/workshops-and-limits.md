# Workshops, and credentials with limits

## The problem

A trial of the product as a fleet would use it found two things. Replacing a tracker needed the offline root key, and if 3% of two million
trackers fail each year, that is 160 uses a day. And every reader saw every vehicle until the year 9999, so none could be given to a subcontractor.

These choices were made on paper, and only the winners were built. No figure here was measured, but for the size of a certificate.

## Where a limit lives

| Option | For | Against |
|---|---|---|
| In the root's record, in the directory | It can change without a new key | A name with no record is open, so the reader would be unlimited until the record had spread. A list of 5,000 vehicles would add 40 kB to every directory and every backup |
| As labels on sessions, in their shards | No bound on the list | A second table to split, back up and restore, and an admin could widen what the root had granted |
| **In the certificate** | It holds at once, offline, and through any restore | A change needs a new key. rustls takes a certificate message of 64 KiB, so a list has at most 5,000 vehicles, which take 53 kB |

The record repeats the limits, without the list, only so that `credential list` can show them.

Release 0.1.0 ignores whatever it does not know in a certificate, except its role. A critical extension would also be refused, but the library that we read
certificates with gives no access to one. So a limited certificate is for `NAME.ROLE.limited.wrenfield`, which that release reads as an unknown role.

Lists go by session and not by the hash of a name, since a name may have any of four hashes. A region is that of a prefix's root, which never changes.

## Where a limit is enforced

Checks in each route would be forgotten by the next route. Every query already enters the loop through one function, and every page leaves through another, so the checks are there.
That spends the loop's time on a limited reader's pages: a binary search for each report. Filtering at the shard would spare the links too, but would send the list with every query.

A page's cursor names the last session that was read, which for a filtered page is usually somebody else's. It is moved on to just before the reader's next session, which also skips work.

A first draft let `--replace` issue a key with no limits, which is what the procedure for a new root tells operators to run. It now refuses to drop a kind of limit unless told to.

## Counting a workshop's replacements

| Option | Against |
|---|---|
| Each shard counts its own | With 480 shards, the real limit is 480 times the stated one |
| Reserve, ask every shard, commit | It needs every shard to be up, and 480 calls for one tracker |
| The control group counts | Each tracker would send a new directory to every server |
| **The first root counts** | No workshop works while that shard is down |

Keys are counted before they are given, by their fingerprints. A repeat is then free, and a crash between the two steps errs towards refusing.
A key that is on record cannot be given again. Otherwise two keys that had been counted once could alternate for ever, and a late repeat could undo an admin's undoing.

## The record

It is in the ledger of the vehicle's own shard, in the same entry as the new key. A log file at the server would be lost with that server, and would not have the previous key.
Being in the ledger, it follows splits and is in every backup. A `KeyRecord` carries it too, so whatever repeats a lost history's keys also repeats their record.

Undoing walks back through every undone replacement, so that to undo an honest one later never revives a thief's key.
A workshop cannot end a revocation. A tracker that was stolen and revoked therefore still needs the root key, which is rare enough to leave.
