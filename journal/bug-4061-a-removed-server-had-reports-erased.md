# Bug 4061: a removed server at a further address had reports erased

Status: fixed for a vehicle that can hear its home address. The rest is open as bug 4300. Found by a tester of suspected bugs, from what [bug 3301](bug-3301-a-further-address-kept-a-vehicle.md) had left.

After `remove` and `rekey --fresh`, a thief who was slower than home cost a tracker one report. One who was nearer cost all 70 in 70 s. Each try of home was copied to him after the round trip of the path that last worked, which was his.
His ack then made the vehicle forget the packet that home's hint echoed.

He has the ticket's secret and the old handshake key, so he can answer any packet whose reports he has seen, and any hello. The one thing that he cannot do from there is stop home's hint. So the vehicle now treats home's silence as a lease:
[the protocol](../docs/protocol.md#believing-a-further-address) has the six rules. Nothing on the wire or in a server changes, so it works with 0.4.0's servers.

| Option | Why not |
|---|---|
| Only hold a copy back for home's round trip, and heed late hints | A vehicle that was staying at his address believes him for 30 s. One that comes out of a tunnel at his turn loses its whole backlog. So does one whose first try is lost |
| A new datagram, by which a server proves that it is current | He had all that a server has. A proof would have to be signed by a quorum every few seconds, and would fail in just the outages that further addresses are for |
| Ask home with a hello, whose answer is signed | When a site came back, all its vehicles would handshake at once |
| Keep reports until home has confirmed them | An outbox would fill while home is dark, and `send` could not exit. Not built |
| **A lease of 10 s, from two unopposed tries of home** | Chosen. Ten seconds is what the brief allows any rekey |

## What failed on the way

- Ending the lease after so many unanswered tries starved slow links, which send that many before any answer can come. It now goes by time, and an answer that was not believed earns a lease that no silence ends.
- With home 1.3 s away and the thief at 0.1 s, the vehicle never learnt home's round trip, since it forgot each overtaken packet too soon.
- Sending reports to addresses that would not be believed made [a shared link](bug-4002-retries-kept-a-shared-link-full.md) take 35 s to clear, where one address took 14. Those tries are now empty.

## What the first fix broke (bugs 4460 to 4464)

A tester of this fix ran the C and Python vehicles beside a dark home. It had asked home by sending the next real packet there, so each ask was a loss to the window, the back-off and the tests of length.

| Bug | What happened | Cause |
|---|---|---|
| 4460 | A backlog at a round trip of 3 s drained six times slower | A whole window went home every 4 s |
| 4461 | Python's reports waited 9 s | It took those losses for a crowd |
| 4462 | On a narrow path nothing was delivered | Each test of length went to a dark address |
| 4463, 4464 | A report waited 18 s at a round trip of 3 s, and for good at 20 s | The lease was taken back before a further address could answer |

Once home has missed three tries, it is now asked by empty probes outside the flight, and tests keep to the address that works. With two misses, a radio that loses 5% paid 2.2% more bytes. A silence now counts from the first try of a further address, and spares what was already sent.
A narrow path beside a dark home is still found slowly if the first test goes there: Python took 52 to 62 s.

## What it costs

| | Before | Now |
|---|---|---|
| Packets wasted on a dark home in 120 s, with a report every 3 s | 7 | 23 |
| The longest wait then, on a radio of 100 ms | 300 ms | The same |
| A boot beside three dark addresses of four, at most | 3 s | 4.6 s |

A vehicle that home has not answered for 10 s tries it twice before another address. One whose long silence ends at a further address spends a round trip more. `wrenfield_vehicle` grew by 128 bytes.

## What is left (bug 4300)

If home is dark, or both tries are lost, and no other address objects first, the thief is all that the vehicle hears. That is just what it sees beside two dark sites, where it must not wait. So no rule in the vehicle can close this, though asking the other further addresses as well would narrow it.

The tests are in `thieves.rs`, where the thief is a second copy of the group, and Python has four. `removal.vp` is the symbolic model.
