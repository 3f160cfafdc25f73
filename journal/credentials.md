# Credentials, delegates and shares of the API

**The problems.** A group had one reader and one admin, and nothing issued another. Revoking one meant editing a file on every server and restarting
it, and a server added later had no such file. Enrolling and adding needed the root key on a networked machine. One reader with 1,050 connections made
`wrenfield health` fail, and so steered anycast. Except where figures are given, these choices were reasoned about and not measured.

## The list

| Option | Verdict |
|---|---|
| Certificates that expire | A stepped clock would cut servers off, and a revocation would take until the expiry |
| One X.509 revocation list with a version | Two copies of the authority would each drop the other's entries, and every revocation needs the root key |
| Any admin adds a name to a set | A stolen server could then revoke every admin, server and enroller, and nothing could take that back |
| **A record for each name, signed by the root** | Chosen. The highest serial wins, so copies merge without a quorum. A record names the one key that counts, so replacing a server's certificate is the same thing |

The revoking record is signed at issue and kept in `revocations.json`, as PGP keeps a revocation certificate. So the urgent act needs no root key.

The loop checks the caller at every call, since a feed reader may never reconnect. `credential revoke` calls each server itself: gossip would
deliver the record, but only an answer lets the command name those that lack it.

**When does a server have the list?** Waiting for the control group at every start would stop queries whenever that group is down, and would block
`remove`, which is what mends it. So a server with a directory of its own takes commands at once, and gives out reports once a peer has shown the same
digest. One that began with nothing needs a peer for commands, and the control group for reports. We first made every server wait for a peer before
any command. An existing test, in which a lone survivor is told of a removal, showed that to be too strict.

## Delegates

An **enroller**'s key is in the list, and a vehicle's certificate names it in four bytes; a chain would not fit in a hello. The first design refused
all that a revoked enroller had signed, which would have locked out a factory's whole output to stop one thief. Instead its certificates count only for
sessions that it has [registered](names-and-ids.md). Revoking it then ends only its access to the API, and it never could write as an existing vehicle.
The price is that delegated enrolment needs the network.

A **provisioner** is an intermediate CA with a name constraint, so TLS itself keeps it from making admins. Its revocation does end all that it signed:
a false server reads everything, and servers are few enough to certify again.

## Shares

There was one pool of 1,024 connections, one of 1,024 calls, and one thread. A connection beyond the pool stayed in the queue of unproven ones, where
each newcomer dropped the oldest, so a reader that kept reconnecting dropped the health check's handshake. No test had more than a few connections
with a valid certificate.

Now each identity has 16 connections of its own and up to 240 more from the readers' or the admins' pool, and its own 256 calls. Health checks, admins
and readers are served on three threads. A handshake is given half a second before it can be dropped for a newer one.

Measured with 1,050 connections of one reader, each calling in a loop and reconnecting when closed, under three kinds of call, with 20 health
checks under each. It was a debug build against the old release build, on a machine with a load average of 50 to 130, so only the failures mean much.

| | Health checks that failed |
|---|---|
| `e0146a7` | 6 of 100 |
| Shares, with 256 unproven connections given 125 ms each | 3 of 100: on so busy a machine a handshake can take longer |
| Shares, with 1,024 given 500 ms | 0 of 60 |

We did not reproduce the 29 failures in 30 that were first reported. Calls slow enough to fill the common pool of calls would explain them.
