# Bug 1325: an earlier bridge fenced its successor

Status: fixed. Found by a tester of clients. The fix of bug 841 caused it.

A bridge that lost the answer to one claim took the present second as its number, and claimed every session again. So it took back a vehicle that a later bridge had taken over, and the later one exited. Nothing was lost.

A bridge now has a number for each session. It is the second of its start, and goes up by one only for a session whose claim met that very number. Every other session keeps its number, so a successor's fence holds.

Sessions with different numbers go in different batches, so after a lost claim each round of messages may take a call more. The test is `gateways/earlier_bridge_fences_its_successor.py`.
