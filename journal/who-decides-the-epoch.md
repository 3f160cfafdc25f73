# Who decides the epoch

## The problem

An old key must be dead 10 s after a rekey, on 480 servers, through partitions and restarts. The design that we started from
had the control group hold a pending rekey, and receivers learn the new epoch from it. Writing down what each side needed showed
that receivers need to know nothing: every ack, and every handshake, already passes through the session's shard.

## Options

These were reasoned about, not built.

| Option | For | Against |
|---|---|---|
| The control group commits the new epoch and gossips it | One epoch for the whole group | `rekey` needs the control group. A receiver that has not heard hands out tickets that the shard refuses |
| **Each shard raises its own floor, and tells receivers which epoch to hand out** | Nothing to spread, so nothing to split. Works with the control group down | Shards can be on different steps, so `status` shows a range |

We chose the second. It rests on an epoch being (series, period, step), with every step's key derivable from the period's seed.

Three more departures from that design:

- **A repeated `rekey` joins a pending one only if it has the same id.** Joining any pending one is unsound. Some shards have already
  moved, their new keys are in use when the second command is issued, and its success would claim that those are dead too. The command
  line retries with one id; a second operator gets a second step.
- **No grace within a session.** Once a session has committed a newer key, older ones are refused at once. The grace would have needed
  a timer for each session in the leader's memory, to save one resend when packets are reordered across a rekey.
- **Seeds are in the control group's log.** The design kept keys out of logs so that they can be erased, which needs a second protocol to
  make a key durable before the log names it. Instead a key is a hash of a seed *and* a secret in the server's credentials, so a log or a
  data disk alone reveals nothing. The control group checkpoints every entry, and a seed is minted a day before it is used. The cost: an
  erased seed can linger in a log file that has not been reused yet.

## What failed

After a blackout each shard moved to a new *step*, which we thought killed every key. It did not kill the next period's, which vehicles
collect ahead. Simulation seed 472 found it: wall clocks stepped back, a blackout, and a vehicle that began to use its next key meanwhile.
Group time resumed behind true time, so that key was accepted 11.5 s after it should have ended. Now the step at which periods begin also
changes with each era.
