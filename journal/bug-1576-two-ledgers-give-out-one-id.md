# Bug 1576: two ledgers give out one id, and two vehicles share a history

Status: open. Known from reading, and then shown on real servers.

Two copies of `authority/` each enrol one of two [names with one hash](names-with-one-hash.md), offline and with the same home. Both vehicles report before either is registered. A query of one gives the reports of both.
The vehicles warn that they were renumbered, and `register` refuses the second, which then stops. With a million vehicles in each ledger under one prefix, the chance of such a pair is about one in 280.

**Cause.** Neither ledger can know of the other, and a certificate has only an id and a key. So the group sees just what it would if one vehicle had been given a new key that it had not been told of.

Only the first of these was built.

| Option | Why not |
|---|---|
| [Bind a session to the first key that connects](bug-1576-bind-the-first-key.patch) | The test then passes. But when the other vehicle connected first, the query gave only that one's reports. And by reading, after a restore that has lost a vehicle's registration, its replaced tracker could take the session, and `register` could not take it back |
| The same, but let `register` take a bound session over | The loser of the two names would then be registered over the winner's reports, which is this bug again |
| Have the key or the signature carry more bits of the name's hash | Each bit doubles the work of an enrolment, and no certificate in the field has them |
| Serve only registered vehicles | Vehicles that are in the field unregistered would stop |
| Put the whole hash in the certificate | It changes the hello, and so every vehicle's firmware. This is the only whole fix |

**Test.** `answers/two_ledgers_give_out_one_id.py`, which is expected to fail.
