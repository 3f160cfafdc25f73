# Gateways carry commands and dates

A fleet of phones or bought trackers could not be sent a command, and its backlogs were dated on arrival. [The guide](../docs/gateway.md) has what was built.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a gateway get a command? | One call that does what a vehicle's packet does, through the same code: save a receipt, then offer the next | A second set of rules for gateways, which every fix for restores would have had to reach |
| How does it learn that one waits? | The feed of commands, cut down to its vehicles. That already outlasts splits and restores, and costs by the change | A list of waiting vehicles costs a scan of every mailbox at each poll. A hint in a batch's answer misses parked vehicles |
| Does looking offer it? | No. A gateway fetches when it can reach the vehicle | One call for both would end `cancel` and the replacing of settings for every phone that is switched off |
| What is a sender told if nothing fetches (bug 3010)? | The command is queued, with a warning until that gateway has asked the shard once. The shard logs that, and its children inherit it | A refusal would make the order of starting things matter. A mark in the leader's memory would warn falsely after each failover |
| How does MQTT carry it? | One retained message for each vehicle, emptied when nothing waits | Ordinary messages need repeating, and then queue up at the broker for a tracker that is away, stale ones included |
| What stops a replay at the bridge? | A file of the ids that it has published, each kept until a week after its expiry | A vehicle's 32 ids and a floor take 2.4 kB each, which is 4.9 GB for two million |
| Who turns a date into an age? | The leader, as it saves the report | The server that was called: a part may wait there for a leader, and would be dated late |

**A wrong guess:** that the key in `root.pem` is the one which vouches for senders. It is another, derived from the same secret, and the first bridge rejected every command.
Nothing in a gateway's credentials binds the two, so the bridge takes the root from a server at its first start, prints it, and afterwards follows only its successors. A server that was stolen before that start could give a false one, so [credentials now have the root](a-second-look-at-access-and-commands.md).

## Cost at two million vehicles

Two million was not run. One run gave 20,000 vehicles two commands each, through five servers and Mosquitto, with the bridge and a server killed on the way.
All 40,000 ended as their trackers said, in order, and 251 were delivered twice. The second bridge peaked at 92 MB, and its file of ids was 8.3 MB, or 200 bytes a command.
That run also stood still for 20 s after the restart, when the bridge had only the group to ask for the names in queued results. It now takes them from that file. By the code:

- An idle gateway asks each shard for a page twice a second, whatever the fleet's size. A page has 500 changes, of all gateways' and trackers' vehicles, before it is cut down.
- A call fetches or finishes 1,000, so a rollout takes about 2,000 calls to fetch. The bridge makes one call at a time, and asks again for each change that it sees in the feed, its own included.
- The bridge keeps one entry in memory, and a line or two on disk, for each command that has yet to expire. At each connection to the broker it asks again for every vehicle that has one.
- A date adds 2 to 5 bytes to its report in the log.

## Not done

- The bridge fetches for a tracker that is away, since MQTT does not say who is connected.
- A tracker that cannot publish a result blocks its mailbox until each command expires.
- A gateway cannot say that a report has overtaken others, so its last report is always the vehicle's latest.
- No storm and no run of the audit's recorder has a gateway that fetches. `gateways/commands_under_faults.py` has a record and a judge of its own.
