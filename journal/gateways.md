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

## What it carries

The aim was 100,000 reports a second for one gateway. The first version, in JSON, reached that, so no binary form was built.
These are development builds on a 32-core Xeon with a load average of 70 to 100, with six servers in three sites, 100,000 vehicles, and one report of 100 bytes in each of a batch's 2,000 parts.

| Disks | Batches at a time | Reports a second | A batch's wait, median and p99 |
|---|---|---|---|
| One virtual disk for all, three runs of 5 s | 10 | 109,659, 108,848 and 105,919 | 170 to 180 ms, and 314 to 394 ms |
| Memory, one run of 8 s | 10 | 209,200 | 87 ms and 188 ms |
| Memory, while one server was killed, another paused for 3 s, and a shard told to split | 3 | 100,245 | 46 ms and 450 ms |

The rate is the batches under way divided by their wait, so none of these is a ceiling. In the second run the server that took the calls used 6.5 µs of CPU a report, and each other server 1.2 to 1.6 µs.
After the two runs in memory, an export had 2,526,666 reports, which is what the sessions counted, with no repeat and no gap.

The bridge saved 200,000 messages for 5,000 vehicles in 12.6 s, of which publishing them took 12.3 s. Its first message for each of those vehicles took 4.1 s in all, since each name is looked up.
A bridge for 500,000 vehicles would therefore need minutes to start. It has one batch under way at a time. Neither was improved.

Nothing was run on separate machines, and the simulation has no gateway.

## Bugs 622 to 624

A check with real Mosquitto found three faults. The cases are in `testing/reproductions/gateways`.

- **622: SIGTERM repeated messages,** 75 of 5,750 in ten stops. The bridge closed its socket once its goodbye was written. With unread messages that is a reset, so the broker dropped the acknowledgements before it. It now reads until the broker closes.
- **623: two topics shared a queue.** The default client id had only the gateway's name, so each bridge got the other's messages, and set them aside for a false reason. The id now has a hash of the topic, and the reason is true if one id is given to both.
- **624: a new message was called saved,** because a tracker had saved the same bytes at that number while the vehicle was away from the gateway. Until a gateway has written since it was given a vehicle, such a part is now a `conflict`.
  The price is a repeat if a part's answer is lost, and the vehicle is given to that gateway again before the retry.
