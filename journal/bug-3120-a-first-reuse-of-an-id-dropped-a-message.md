# Bug 3120: a broker's first reuse of an id dropped a message

Status: fixed. Known from reading, and then shown with Mosquitto.

[The bridge](the-bridge-keeps-a-journal.md) trusted packet ids until it had seen one reused. If the first reuse was for equal bytes, and the bridge died before noting it, the redelivery was passed over in silence.
The window was wide: a bridge that waits for the group goes on connecting, and notes nothing meanwhile. So a broker's crash and a kill during one outage were enough.

| Option | Why not, or why |
|---|---|
| Doubt every id that may have been acknowledged | Most kills would repeat messages, and a crashed broker reuses ids that were never acknowledged too |
| Never acknowledge the newest message | It stalls a broker that allows one in flight |
| Connect only when the journal is ready to note it | A bridge could not subscribe again during an outage of the group |
| **Number each connection in a file before making it** | An id is trusted only if the connection before showed it. A crash is then either seen, or leaves a gap |
| **Doubt the first id of a count, and any before the count has outlasted an acknowledgement** | Those are what a broker that takes the lowest or the latest free id reuses first |

The first try spent a number on a connection that was refused. In 25 kills, stops and clean restarts of the broker, it flagged and repeated 7,297 of 2,966 messages, since each doubt kept the next bridge busy until it was killed in turn. Refused connections now give their numbers back, and a bridge that is stopping notes what it is shown. Four such runs then flagged none.

**The limit.** A broker could count upwards past an acknowledgement, and then reuse an id from the middle of its count with no crash. MQTT 3.1.1 allows that, and shows nothing by which to tell it from Mosquitto.

**Tests.** `gateways/broker_and_bridge_crash_together.py`, and `the_first_reuse_of_an_id_is_flagged_though_the_bridge_died_before_it_saw_that`.
