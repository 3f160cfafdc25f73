# Curing a theft

**The bug.** A thief edited a stolen server's `founding.json` to say series 255 and ran it for 4 s. Every server adopted that directory and saved
it, vehicles were locked out, and `rekey --fresh` had no later series to offer. With the thief's own `root` in the file, one failover of the control
group made it the group's root for good.

**The cause.** A directory from a peer was judged only by being later, and "later" was two numbers that the peer chose. The threat model said that
a false directory spreads, and took `remove` and `rekey --fresh` for the cure, but the cure was itself a change to the directory.

**Why our checks missed it.** Every stolen server in a test or in the audit was removed *before* it misbehaved, and then only replayed what it knew.
No simulated server ever lied. The fuzzers show that a frame is safe to decode, and nothing about obeying it.

## What was chosen

| Option | Verdict |
|---|---|
| Have the control group sign directories | Any server may come to be a voter, and the thief may be the leader. It needs threshold signatures, and still leaves no cure |
| Have an admin sign each removal and each `add` | It prevents more, but placements, seeds and versions cannot be signed offline, so a cure is needed anyway. A stolen admin is a theft too |
| Refuse a founding file that has been edited | The thief also has the binary |
| **Let peers lie, and let the root outbid them** | Chosen. It is Raft's own idea: a series is a term that only the root can begin |

So each field is *fixed* (it must match the server's own founding file), *signed* (series, write-offs, credentials), or *free under a ceiling*.
A version is below `(series + 1) << 40`, and a new series starts there. Revisions are alike. Group time may be at most 50 years ahead of a
server's wall clock, and a year more for each series. A shard knows its series by the signed key, not by a number. Write-offs are signed rather
than curable, because a false one lets two replicas go on alone, and taking that back would leave two histories.

`rekey --fresh` now spreads by gossip, as a write-off already did, and the path through the control group is gone. That cures all that the control
group's leader has not adopted. `recover` is for the rest, and for removals, which never shrink otherwise. It reads each log's membership from its
furthest replica and not from a majority, since former voters remember old ones. It does not decide whom to reinstate: a server that an admin
removed from another machine looks just like one that a thief did.

A false placement used to make all five holders delete a shard, which no key brings back. A replica is now deleted only when the log's own leader
also says that it is no member, and holds no history that is needed.

## The group secret

It never changed, so an earlier thief who later got any data disk had the seeds, and with them all traffic. Each series now has its own.

| How it reaches servers | Verdict |
|---|---|
| In the directory, under the last secret | The earlier thief has the last secret |
| In the directory, sealed to each server's public key | 48 bytes a server in every copy, and someone must seal it again for each new server and each new certificate, from keys that a thief can falsify |
| As a file that operators copy | 480 copies and restarts, on the worst day |
| **Beside the directory, over mutual TLS** | Chosen. Each server saves it under AES key wrap, with a key derived from its own TLS key. A new server needs no secret in its folder |

It is in no log, so the control group begins a series only once three servers have saved the secret. That adds up to a second to the command.
If every server's certificate is replaced and all are then restarted together, none can unwrap it, and `rekey --fresh` is the way on.

## Evidence

`simulation/tests/theft.rs` runs the real server as the thief, with nine forgeries and ten lies, alone and in threes, and then holds the cured group to
every promise through a blackout. It passed on 300 seeds, of which the usual run takes 30. We took out the validity check, the leader's word before a
deletion, the need for a series' secret, the empty server's dropping of removals, the clock's ceiling and the wait for three saved secrets, and a test
failed for each. The tests of the last two passed without their fixes at first, and were sharpened. `processes/theft.rs` does the same to real processes.

## Wrong guesses

- **The first design took a root-signed series as proof of a directory.** Reading it as an attacker showed that the signed key is public: any old
  hello draws it. A removed thief could have built the top version of the *new* series, and passed it in through a server that starts empty. A later
  series now counts only with its secret, and an earlier one's removals count for nothing.
- **Time looked safe,** since the clock takes no number from the directory. But a server recalls time from the oldest seed and from retention, so
  an edited file reached it after all. That is why the ceiling is in the clock and not in the directory's rules.

- **The leader's word against deletion first looked only at sealed segments.** Mixtures of simulated lies found the gap: a false target and a
  false list of holders together made a shard move honestly, while its old holders deleted the only copies of a segment that was not yet sealed.

## What is left

Raft is not Byzantine, and we did not make it so. A thief who rewrites the code and is a voter can still stop a log, or fill it with false reports.
[The threat model](../docs/threat-model.md#what-we-do-not-defend-against) lists this. The cure for it is a restore from the archive, not another ceiling.
