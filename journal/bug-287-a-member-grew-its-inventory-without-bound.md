# Bug 287: a member could grow its inventory at a leader without bound

Status: fixed. Found by review of the fix of [bug 265](bug-265-a-members-forged-message-crashed-a-server.md).

An inventory is sent as changes, and the leader added each to its copy. A member that made pieces up could so use all of the leader's memory, in its own name or in that of any other member.

A holder's copy may now have five pieces for each segment that the manifest lists, and 100,000 more for garbage. All other servers share one such allowance. A copy that goes over is dropped, so its server
counts as silent until it sends a list that fits. It is still answered, so an honest one goes on deleting its garbage. At most 1,024 inventories wait for an answer. No format changes.

`no_member_can_have_a_leader_keep_ever_more_pieces` fails without the bound on pieces.
