# The signed list of addresses

**Problem.** When a site goes dark, its vehicles send into a hole until routes move. With routes that take 10 s, the worst second's p99 was 10.9 s. A vehicle that knows other addresses
can step round that, but firmware cannot be recalled, so it must be able to learn them. Whoever can tell a fleet where to send can aim it at a victim, so a server must not be able to.

## How a vehicle hears of a list

| Option | Cost | Why not |
|---|---|---|
| A command to each vehicle | A mailbox entry, a signature and a receipt for each of 50 million, and an inbox in every tracker | A sender's key could aim the fleet |
| An extra in every ack | 13 bytes or more on an ack of 29, since extras follow a clock, and only if the packet is as long | Or the vehicle states its serial in every packet. Either is paid for ever, and the whole fleet fetches within one report's interval |
| **The serial in the welcome** | 4 bytes a day, and only if there is a list | Chosen. Handshakes are already spread over the day and admitted under load, so no new timer or jitter is needed |

The price is that a change takes up to 28 hours. `rekey --fresh` shortens that to the time in which the group can admit every handshake, which costs far more than the fetches do.

## How it fetches one

| Option | Why not |
|---|---|
| In the welcome | A welcome has 40 bytes to spare, and a signature is 64 |
| As mail, in pieces | It goes through the shard, and needs the inbox's 3 kB of RAM |
| As an extra in a sealed ack | A long ack has room for 190 bytes, which is 6 addresses. It takes a nonce and a verdict from the shard |
| **A plain request, padded to its reply** | Chosen. The list is public and proves itself, as a new handshake key does. The receiver answers in three lines, with no cryptography |

The list has a fixed length of 212 bytes, with eight places of 18. Four IPv4 addresses would fit in 92, but that saves 240 bytes once, and needs a parser and a length in every store.
A request follows only a welcome or a Saved ack. A timer of its own was the first plan, and would have needed back-off, a Busy to obey and a deadline to wake for.

## A list adds to home, and never replaces it

The first design let the list's first address become home, and kept the firmware's as a last resort. Two things ended it.

- A thief with the root key and one moment on the path could have kept a vehicle for good. His own address always answers, so the last resort is never tried, and the vehicle never meets the new root.
  Keeping home first was not enough, though it was believed to be: a packet there draws only a hint, which the thief's ack calls off, and a hello went by the path that last worked. So each handshake now begins at home, and [no ack calls it off](bug-3301-a-further-address-kept-a-vehicle.md).
- A vehicle that is told a private gateway, a proxy or a test's relay would have left it. So a list counts only if it names the address that the vehicle was told.

It also makes storage harmless to lose, so the list is not in the outbox's checkpoint, which it would have nearly doubled. The cost is that home cannot be moved by a list.

## What binds it

The vehicle knows no group id, and must follow its root to a restored group, which has another. A rehearsal has a root of its own. So the root's signature is the binding, and the statement that servers
hold is signed for the group as well. A folder that has been restored from signs no more lists.

The serial is a date, as a handshake key's is, since a restore forgets counts. It is compared only under one root, so a thief cannot use it up, and a new root begins from 1.
An old root's list is dropped at the first welcome under a new one, and not when the new key arrives, since that handshake may be going by a further address.

Credentials refuse unknown fields in every release, so the first list is a file beside them. A `since_v4` field would have changed the bytes of directories that are already stored in version 4,
so the list is a third variant of an option that was there.

## What it costs firmware

About 1,500 bytes of the Cortex-M4 example's flash, 464 of its RAM with the eight addresses, and one sector. Building our own crates with `opt-level = "z"` saved 7,948 bytes,
but `wrenfield_init` then built the vehicle on its stack, in 10 kB where it had taken 2, and the example overflowed at boot. It was left at "s".

## Dividing the sites

Each site, taken from one end of the map to the other, joins the address whose nearest site is furthest from it. Five in a row give {1, 4}, {2, 5} and {3}, so a vehicle's detour is to a neighbour.
A zone's sites share an address, since they fail together. Two addresses cannot cover two losses, and a fourth covers a third loss, which most groups do not survive.
