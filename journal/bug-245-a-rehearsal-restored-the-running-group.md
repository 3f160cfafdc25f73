# Bug 245: a rehearsal in place restored the running group

Status: fixed.

Found by a tester of the operator's tools.

`restore --in-place --rehearse`, run from a copy of the folder as the guide said, went to the addresses in that folder, which are the real servers'. It gave the running group a new history and a key that no vehicle trusts, and the group lost its store.

Nothing checked that the servers which answered were copies, and the guide did not say to cut the spare machines off.

Before it changes anything, a rehearsal now needs a sign that they are copies: a copied `origin`, a later backup, or an earlier restore that has shut them or opened them as a rehearsal. It needs that both from the server that it was told to ask and from those at the addresses in the directory, since `--api` changes only the first. A copied `origin` counts only while most of those servers have no time, so a real server that passes on a spare one's word does not count.

Snapshots with no later backup give no sign. There is no flag for them, since it could be given to the real group just as well. The operator replaces `origin` with a copy, which can be done only on the spare machines themselves.

A refusal takes 30 s. Spare servers that can reach the real ones are still two processes running as one server, which [the limits](../docs/limits.md#what-never-to-do) forbid, and other commands from the copy of the folder still go to whoever answers. The guide now says to cut the network off.

`rehearsal_restores_the_running_group.py` shows it, with and without `api`. With `snapshot` it follows the refusal's advice.
