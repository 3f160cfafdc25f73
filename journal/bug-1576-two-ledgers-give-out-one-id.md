# Bug 1576: two ledgers give out one id, and two vehicles share a history

Status: fixed. Known from reading, and then shown on real servers.

Two copies of `authority/` each enrol one of two [names with one hash](names-with-one-hash.md), offline and with the same home. Both vehicles report before either is registered. A query of one gives the reports of both.
The vehicles warn that they were renumbered, and `register` refuses the second, which then stops. With a million vehicles in each ledger under one prefix, the chance of such a pair is about one in 280.

**Cause.** Neither ledger can know of the other, and a certificate has only an id and a key. So the group sees just what it would if one vehicle had been given a new key that it had not been told of.

| Option | Why not, or why |
|---|---|
| [Bind a session to the first key that connects](bug-1576-bind-the-first-key.patch) | The test then passes. But when the other vehicle connected first, the query gave only that one's reports. And by reading, after a restore that has lost a vehicle's registration, its replaced tracker could take the session, and `register` could not take it back |
| The same, but let `register` take a bound session over | The loser of the two names would then be registered over the winner's reports, which is this bug again |
| Have the key or the signature carry more bits of the name's hash | Each bit doubles the work of an enrolment, and no certificate in the field has them |
| Serve only registered vehicles | Vehicles that are in the field unregistered would stop |
| Put the whole hash in the certificate | It changes the hello, and so every vehicle's firmware. This entry once called it the only whole fix, which was wrong |
| Serve every new certificate only once it is registered | A restore or an unsafe recovery that lost a registration would silence a vehicle whose id the group had checked |
| **Do so for a certificate whose id the group has not checked** | Its `issuer` has every bit inverted. Firmware only passes that on, and a leader already holds back enrollers' vehicles in the same way |

**Who enrols offline.** The lab, the simulation and `enroll_simulated` derive their credentials and keep their own names apart, so theirs are as before. So are a workshop's and those of `--replace`, which register the key as they make it. A factory with one folder can say so with `--only-ledger`. The test rigs do, since many cases need a vehicle that reports unregistered, as those of earlier releases may.

The mark is not signed. It guards against a mistake, and the root could have certified that session anyway. Servers of 0.3.0 would take it for a stranger's, so a folder makes it only once it knows of version 4.

**Bug 3121.** An unregistered vehicle that an earlier release enrolled is still served, as is one that `enroll` checked and then failed to register. A new name with its hash was registered over it, and had its reports. A provisional vehicle cannot have reported, so the ledger now marks it, and the group refuses it a session that has been used. That was already the rule for enrollers, but their call succeeded and did nothing.

**What is left.** Two vehicles that may both report unregistered still look like one with a new key. That takes two folders of an earlier release, or an untrue `--only-ledger`.

**Tests.** `answers/two_ledgers_give_out_one_id.py` and `answers/name_is_registered_over_a_reporting_vehicle.py`.
