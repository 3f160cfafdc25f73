# Bug 1127: `status` called a cut between regions an election

Status: fixed. Found by a tester of upgrades.

The server that was asked could not reach the far shards, and all their voters answered the command. `status` took that for an election that "takes under a second".

Since [bug 810](bug-810-a-server-with-missing-paths-looked-healthy.md) it knows which servers lack connections. While any does, it names them, and says only that no leader can be reached from the server that was asked.

`answers/status_calls_a_cut_an_election.py` shows it.
