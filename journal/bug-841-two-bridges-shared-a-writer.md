# Bug 841: two bridges that started in one second lost messages

Status: fixed. Found by a tester of gateways.

A writer's number is the second of its start, so neither bridge fenced the other. Each kept its own position, and the shard took one's message for a repeat of the other's equal one. Six of 14 were acknowledged and lost.

The bridge cannot tell by itself: the number has no room for a random part, and after a lost answer "saved already" may be its own work. A new outcome would have needed a new group version.
So a bridge now begins with a *claim*, which is a part at a position that no session reaches. A leader fences a claim whose number the session has already, so at most one process gets a position under each number.
The loser finishes its other parts, takes a later number, and claims every session again. A leader of an earlier release answers `gap`, as for a claim that succeeds.

If a claim's answer is lost, that costs up to a second, and one more call for each vehicle. The test is `gateways/two_bridges_start_together.py`.
