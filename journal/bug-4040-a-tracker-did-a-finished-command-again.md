# Bug 4040: after a broker's crash, a tracker did a finished command again

Status: fixed for trackers that keep the new rule. Found by two testers, of connectors and of outside services.

**How it showed.** A van unlocked its door and locked it, and the group had both results. Mosquitto crashed, and the van unlocked it again.

**Cause.** The broker went back to a save in which the topic retained the first command. The guide had a tracker remember only its last id, which cannot tell an older command from a new one.
The bridge mends the topic, but a tracker can look first, so no publisher can end this alone.

**Fix.** Each message has a `series` and a `number`, and a tracker ignores a lower number of the series that it knows. The bridge stores both with the command before it publishes it.

| Option | Why not, or why |
|---|---|
| Compare `issued_ms` | Senders' clocks give it, and mailboxes do not go by it |
| A vehicle's rule, with 32 ids and a floor | It is much to ask of a tracker that can only be scripted |
| A number alone | If the bridge lost its file, trackers would ignore every command for good |
| The date as that number | A fast clock and then a lost file would do the same |
| **A number in a series** | A new file begins a new series. The number also keeps up with the clock, in case the file goes back to a copy |

**Cost.** About 50 bytes in each message. A tracker that keeps the old rule works as before, and still has this bug.

**Tests.** `gateways/brokers_crash_shows_a_finished_command_again.py`, and `a_vehicles_numbers_rise_through_restarts_whatever_the_clock_says`.
