# Bug 4204: in a shard of over 32,768 vehicles, two processes were both told `saved`

Status: fixed. A tester of the core found it, with two processes that chose one number and each asked for 34,000 positions.

A shard notes each position that is given out twice in the gateway's stop, and forgets the oldest beyond 32,768. No note was taken for no doubt, so 1,232 reports were lost.

A shard that [may have forgotten any](bug-4025-a-forgotten-stop-was-a-conflict.md) now doubts every repeat under a number that has not claimed its session. It then makes no more notes, each of which had cost a scan of the whole table.

The price is that in such a shard and its children, a gateway that only chooses its numbers saves a part twice whenever an answer is lost, and is told so. Issued numbers and the bridge's claims need no notes.

The test is `gateways/twins_are_both_told_saved_in_a_large_shard.py`.
