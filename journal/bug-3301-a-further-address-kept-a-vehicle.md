# Bug 3301: a thief at a further address kept vehicles through a fresh rekey

Status: fixed before any release. Found by reading [the list of addresses](the-signed-list-of-addresses.md).

After `remove` and `rekey --fresh`, home answers a packet with the Expired hint. That is no ack, so a copy went to a further address before the hello was due. A removed server that still held the address
had the ticket's secret. Its false ack erased the report and called the handshake off, and so did each one after, for the ticket's life. Further addresses had put that thief on the path of the whole fleet. A stolen root's list did the same.

| Option | Why not |
|---|---|
| Only an ack for a packet that went home calls it off | Built first, and wrong. The copy gives the thief the reports and the packet number, so he answers the first try instead |
| Only an ack that comes from home's address | Addresses can be forged, and some hosts cannot tell |
| Send no copy after a hint | One server that is behind would cost its vehicles a handshake's wait |
| **With further addresses, nothing calls it off** | Chosen |

The price is that someone who sees a vehicle's packets can draw a handshake from it for each report. That used to need dropping its acks too. A session's tickets are already rationed.

A second way was to answer a hello's retry with Busy. The next hello then went by the path that last worked, which the thief's acks kept at his own address. It now goes home, as the first does.

What is left: the thief erases the reports that reach him until home's welcome comes. If he can always answer before home's hint arrives, the vehicle has forgotten the packet that it echoes. That became [bug 4061](bug-4061-a-removed-server-had-reports-erased.md).

The tests are `a_removed_server_at_a_further_address_cannot_call_off_the_handshake_that_home_asks_for` and `a_further_address_cannot_keep_a_handshake_from_home_by_refusing_it`.
