# Bug 265: a member's forged message crashed a server

Status: fixed. Found by fuzzing the messages between servers, and by reading their handlers.

Raft's messages, checkpoints and directories had been followed through to their use. The other messages had only been parsed:
the `frame` target of `testing/fuzz` sends as a removed server, whose frames are never acted on.

`simulation/tests/lies` now runs a busy group, with queries, commands, splits, restarts and an archive. Ahead of its real messages it delivers
copies with some fields changed, at times from or to another member. It found the first two of these, and reading found the rest.

| The lie | What it did | Now | The test |
|---|---|---|---|
| A permit that lasts for ever | The caller panicked as it added to that time, in any build | The sum saturates | `a_permit_that_never_ends_crashes_no_caller` |
| A page of sessions from the end of time | The child's leader overflowed as it dated its next entry | The page is dropped if it is above the clock's ceiling | `a_page_of_sessions_from_the_end_of_time_crashes_no_child` |
| A page with a session that has used every number | The child's leader overflowed at a query | The page is dropped | `a_session_that_has_used_every_number_crashes_no_child` |
| A forwarded packet of any size | It was judged like any other, so it could make an entry too large for a frame. That last step was read, and not run | One that no datagram could hold is dropped | `a_packet_that_no_datagram_could_hold_is_never_judged` |
| Hints about logs that do not exist | Each took memory for good | Routes are forgotten beyond 65,536 | `hints_about_logs_that_do_not_exist_use_bounded_memory` |
| Calls in the name of servers that do not exist | Leaders kept a check-in and an inventory for each | They are dropped | `nothing_is_kept_for_a_caller_that_is_no_member` |

Each test fails without its fix. The two overflows panic only in a build that checks for them, and wrap in a release build.

No format changed. A call that is passed on for a server that has only just joined now waits until the leader's directory lists that server, as a direct one already did.

A member could still have a leader keep as large an inventory as it cared to send, which is [bug 287](bug-287-a-member-grew-its-inventory-without-bound.md).
