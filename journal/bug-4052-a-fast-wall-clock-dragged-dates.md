# Bug 4052: one fast wall clock dragged dates while the control group was down

Status: fixed. [Bug 142](bug-142-a-slow-clock-alone-set-dates-back.md) foresaw it, and a tester of suspected faults showed it.

A leader's wall clock gained 8%. After 100 s its reports were dated 7.7 s late, and `status` named the right clocks as wrong.

**The cause.** A server takes a wall clock that keeps gaining for a sign that its monotonic one is slow. That is meant for a server that is alone, but it ran always, and only check-ins undid it.

**The fix.** When a server hears a peer within 2 s of the last, it gives back what it has made up in between. A slow pace shows in that peer's stamp instead.
Only a stamp that is within 100 ms of its own time counts. At first any did, and storm 51 dated reports 3.6 s early, since a slow server gave back its gains for frames that had waited in a queue.
So a server whose every peer is further off than that is still dragged.
Making up nothing for the first 2 s of a silence was rejected: a slow server would by then be too far out to believe its wall clock.

**Test.** `a_server_that_is_in_touch_keeps_the_date_whichever_of_its_clocks_has_the_wrong_pace`.
