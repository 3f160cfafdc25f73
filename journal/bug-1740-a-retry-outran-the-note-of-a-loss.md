# Bug 1740: a retry was acknowledged before its loss was noted

Status: fixed, on group version 3. Found by a tester of the fix of [bug 1344](bug-1344-a-given-up-report-is-acknowledged.md).

Vans that had missed an ack kept retrying through an unsafe recovery. They were acknowledged as soon as the shard had three voters, and erased the only copies of reports that went with the lost servers.

**Cause.** A shard noted a loss when its manifest listed it. That needs every holder's inventory, which comes after the shard has begun to serve.

**Fix.** While a shard is being repaired after losing three servers, each of its leaders first takes stock. It judges no report until it has the inventories, and its parent has answered what that has lost.
After 5 s it takes whatever it has not heard of to be lost, and goes on.

To put all local history in doubt at the cut would need no wait. But every van that held a report of a surviving part would then save it twice.

**Wrong guesses.** The first fix asked the repair plan, and let a child go on once its own repair had ended. It failed two runs of six with a split. By reading, the plan finds nothing unreadable until the segments have a new target, and a child with no history is repaired before its parent.
The second waited for a parent only while that was being repaired, and failed one run of twelve. So the child now always asks.

**Cost.** Acks resume up to 5 s later after an unsafe recovery, and after each change of leader during that repair.

A shard cannot allow for a loss that it has yet to learn of. One that has kept its quorum does not stop for an ancestor's recovery, just as it does not while those servers are merely down.

**Test.** `sources/held_report_is_retried_through_a_recovery.py`.
