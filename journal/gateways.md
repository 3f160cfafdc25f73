# Gateways

## The problem

Trackers that cannot take new firmware could not join. A gateway that spoke our protocol for them would hold every vehicle's private key and outbox.

## Which vehicles are a gateway's

| Option | Against |
|---|---|
| A list in its certificate, as for a reader | 100,000 reports a second are 500,000 vehicles, and a certificate holds 5,000 |
| A field of each session | A session fills its cache line. The field would need its own way through snapshots, splits and restores |
| **A hash of the gateway's name, in place of the vehicle's key** | A vehicle cannot have a gateway and a tracker at once, which is what one writer requires anyway |

Enrolling, replacing, revoking, undoing and restoring then needed no new code in a server.

## One writer

A vehicle's tickets are fenced by a generation, which has 32 bits of salt. A gateway's session keeps the writer's number there.

A first design had a call that claimed sessions under a random number. A late copy of a dead gateway's claim would then have fenced its successor, so the numbers must be ordered.
But a stolen credential could then claim the highest number, and shut a gateway's vehicles out for good. So a number is at most the group's date in seconds, plus a minute.

Fencing is not what keeps a report from being saved twice. The position and hash in each part do that. Fencing makes the position that a new run reads stay true.

## What a repeat can be told

A shard has only a session's latest hash. A part that reaches the session's position can be checked by hashing up to there. One that ends before it cannot, unless its reports are read from history.
To call that a conflict would have a careful gateway send the reports again under new numbers, so it has a status of its own, `passed`.

A batch that is partly saved could be answered with 200 and a status for each part. A client that read only the status would then lose reports, so it gets 503 or 409.

## The MQTT bridge

It keeps no outbox, since the broker is one. MQTT gives a message no identity that outlasts its acknowledgement, so the bridge cannot tell a redelivery from a new message with the same bytes, and saves both.

When a connection ends, messages that have been received and not saved could be dropped, since the broker should send them again. A broker that has crashed may not, so they are saved, at the cost of repeats.

Packet ids are used again, so an acknowledgement that crossed into a new connection could stand for another message. Each connection therefore has a client of its own.

A message that the group will never take would hold one of the broker's places for ever. It is synced to a file, and then acknowledged.

The MQTT library's TLS would bring in a second, older library for certificates. The bridge does without, and refuses a broker on another machine unless it is told to allow that.
