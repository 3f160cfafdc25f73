# Bug 3145: a partial erasure hid a listed one

Status: fixed. Found by a tester of [the list of endings](bug-3140-faults-of-the-list-of-endings.md).

A recovery lacked the list, so a van's two erased reports came back. A client then erased only the first. The list turned up, and `unsafe-recover --repeat-endings` did not name its erasure, while the second report was given out.

**Cause.** A shard tells only of a session's latest erasure, and the check took any later one for enough.

| Option | Why it lost |
|---|---|
| The shard tells of every erasure | It is exact, but changes the API and each line of the list |
| Doubt every entry that has a later partial erasure | A client that erases in steps would be told to erase everything |
| **Doubt it if the later one was not for all, and takes fewer reports or less mail** | Chosen. It needs nothing of servers |

The command then [repeats it](bug-3146-a-late-list-is-not-applied.md), which is harmless if it was in force. It can be wrong in that direction: a recovery that did repeat the entry may have cut it to a lower count, which a later call has passed.
It believes a call that says `all`, and one that left the van no report. Neither is asked what mail it took.

**Test.** `histories/endings_that_a_recovery_cannot_take.py hidden`. Nothing tests the comparison of mail.
