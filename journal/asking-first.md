# Commands that ask first

At `40f9010`, `credential revoke` of a provisioner that had certified three of five servers stopped every shard and exited 0. `status` then
said that those servers did not answer, and advised removing them, though all three were running with their data. Issuing five servers'
certificates and then restarting them left no server with keys. Our tests revoked a provisioner of one server in seven, and replaced one certificate in six.

Three other commands did guard against harm, each in its own way and with one of two flags. None could ask at a terminal.

## When to ask

| Option | Why not, or why |
|---|---|
| Whenever the command could ever do harm | Every script would carry the flag, and would then agree to the one run that mattered |
| By the directory alone: count the replicas on the servers concerned | It cannot see that two others are down, or were cut off a second ago by the same loop |
| **When the judge behind `safe-to` objects** | Chosen. It costs at least 3 s for fresh evidence, and up to 6 s for an election to settle before it asks |

Cutting off a server must leave one to spare, so a loop over five certificates is stopped at the second, while all shards still work. `remove --now`
is for a theft, so it counts only certain harm. A yes may come minutes after the question, so `write-off` makes its checks again afterwards.
An answer on a pipe does not count, since it was written before the question.

Nothing records which provisioner certified a server. We could have had servers report that, but a TLS handshake already shows it: the command
connects to each under the present list of revocations, and again under the list as it would be. That also covers `credential publish`, which can do the same
harm with certificates that were issued offline. It cannot see a server that is down, which is then cut off when it returns. `status` uses the same
handshake to tell `revoked` from `down`, by the group's list as well as the operator's own.

These do not ask. `rekey --fresh` and `recover` cost handshakes and no data, and are run in a hurry, though after `recover` the archive must be set again. A low `quota` holds reports in vehicles until it is
raised. `redundancy` always survives two disks. A vehicle's `revoke` is undone by `enroll --replace`.

## Could the harm not happen at all?

We reasoned about three ways, and built none.

- **Let the root endorse a provisioner's servers as it revokes it.** Revoking must work without the root key. And the provisioner made those servers'
  private keys, so whoever stole it may have them.
- **Keep an old certificate valid until the new one is in use.** The usual reason for a new one is that the old has leaked.
- **Encrypt the group secret under a key that outlives certificates.** A thief who had copied a server's files could then read every later secret from any copy
  of its disk. As it is, the command warns when no other server has the secret, and `rekey --fresh` restores service with no loss. A test does both.
