# Bug 305: `remove` sent a third removal to a server that had missed the first two

Status: fixed. Found by a tester of the core.

Two of a shard's voters had been removed while server 1 was down. It came back, in reach of the operator but not of its peers. `remove` of a third voter asked no question, and server 1 accepted it. Three shards then needed an unsafe recovery.

The command had seen in the latest directory that this was a third, and left the refusal to the servers. It now refuses by itself, with the same words.

`commands/third_removal_goes_to_a_stale_server.py` is broken without the fix.
