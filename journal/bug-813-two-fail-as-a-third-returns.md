# Bug 813: a shard stops if two voters fail as a third returns

Status: [a limit](../docs/limits.md#when-a-shard-waits), which loses nothing. The model shows that five servers have no safe fix. Found by a review of changed tests, and by a tester with the recorder.

A voter that is marked away counts again only once three others have saved its return. If two of those fail first, the shard waits for them, though three sound voters are up. Release 0.1.0 had no marks, and went on.
The audit's `lost_fresh` met this, and was changed to wait for the return.

## What the model shows

Two tests ask for opposite things after the same beginning, in which one server falls silent for 5 s:

| Test | What follows | Who must go on |
|---|---|---|
| `acks_resume_after_a_power_cut_however_the_absent_server_stopped` | Two others reboot | The four, without the silent one |
| `lost_fresh` | It returns, and two are cut off | It and the other two |

Let the second happen, and then let its two partners go back to their earlier disks while it is cut off again. That is within the limit of two lost disks.
`confuses_a_reboot_with_a_loss` plays both histories, with a mark and without, and finds the four servers in just the same state. One history has committed an entry that they all lack.
So any rule that passes both tests loses acknowledged reports. `cargo run --release -p wrenfield-model absence` runs it.

| Option | Outcome |
|---|---|
| Let the voter count if its process has never stopped | Loses entries in the model (`OnlyARestartedVoterIsBarred`). Its own memory is no help while it is cut off |
| Let it count once it and two others have saved its return | Loses entries (`AnyReturnLiftsTheBar`) |
| Mark at once only a server that is known to have stopped, and a silent one after a minute | Safe, and passes `lost_fresh`. But a server that has lost power is silent too, so it fails the first test. It only moves the stall |
| Move its votes to a spare | Safe, and gives both. The group does so after 300 s. Five servers have no spare |
| Have a sixth party record the return | It escapes the argument, but rebooted voters must then wait for that party. Five servers with no store have none. Not modelled |

We keep the mark. This stall needs three voters to be out of reach at nearly the same time, and ends when either of the two comes back without a reboot. The other needs only one dead server and a power cut, and never ends by itself.

## Tests

`lost_fresh` again cuts off two servers at the moment that the third returns, so it fails whenever that one was away for long enough to be marked. `lost_fresh_settled` waits for the return, and covers the rest of that scenario.
`stalls/two_fail_as_a_third_returns.py` always waits for the mark, and is expected to fail.
