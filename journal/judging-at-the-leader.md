# Judging at the leader

## The problem

Something must decide that a report is new. In a replicated state machine the usual place is where entries are applied, since every replica
then decides alike. But then each replayed packet is written to five disks before it is refused, and one captured packet sprayed to 50
servers costs 250 writes.

## Options

Only the second was built.

1. **Decide on apply**, with a filter at the leader for what is already committed. Copies that race the original still reach the log, and
   racing is exactly what the attacker does. The verdict must also be carried from apply back to the asker.
2. **Decide at the leader, against the state that its uncommitted entries will produce.** A leader starts only when it has applied all
   that came before its term, so it knows that state exactly. Apply then only asserts that each record follows the last.

With the second, the log holds nothing but saved reports, so a cut needs no second judgement and followers do no work on replays.

The danger is an answer that rests on an entry that never commits. We began to list which verdicts depend on uncommitted state (a duplicate
of a report in flight, a gap after one, a hello after an uncommitted key) and replaced the list with one rule: **every verdict waits until all
that was accepted before it has committed.** It costs a replay one commit's delay, which nobody minds. Only "busy" skips the queue.

The lease is weaker than the word suggests. A deposed leader's verdicts rest on committed entries, which stay true, so nothing needs there to be
only one leader. It bounds how late a leader can be to hear of a rekey or a revoke: one second.

## Evidence

`a_report_sprayed_to_fifty_servers_is_accepted_once_and_written_once`, in the simulation's stories, delivers one packet to 50 servers three times over,
and counts one acceptance and one entry.
