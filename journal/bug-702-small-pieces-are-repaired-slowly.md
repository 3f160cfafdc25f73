# Bug 702: small pieces were repaired slowly

Status: fixed. Found by a sweep of new storms: seed 400041, which replays at commit 0ca9cfe3. Seed 410058 at 3ae44d34 is another case.

After two servers returned on old disks, the group was not whole within the storm's 90 s. No report was lost. Server 20 made two pieces a second, and the median piece had 322 bytes.

We timed that server's 746 tasks. They took 305 s, of which 278 s went on 4,907 requests to peers, one at a time. Of those, 3,763 only asked whether a peer had a piece, and took 217 s.
For each piece that nobody had, a task asked all six peers in turn. With two disks lost, that made up to 18 round trips a task, and a server has two workers.

## The fix

1. A task first asks only the servers that the manifest gives each piece to. It asks the rest only if those have neither the piece nor three others.
   The cost is that a piece which only some other peer has is now decoded, from three times the bytes. That takes a move which is changed half way.
2. Four more workers take only pieces of at most 8 KiB.

The test is `small_pieces_are_repaired_in_about_one_round_trip_each`. Two of five disks are emptied, and one of them gets 79 pieces back.

| | Simulated time for each piece, in round trips |
|---|---|
| Before | 5.4 |
| The first change alone | 3.1 |
| The second alone | 1.9 |
| Both | 1.1 |

## What we did not build

- **Asking all peers at once.** It needs a thread or a pipeline for each peer, and a task would then always wait for a peer that had just died. Not asking is simpler.
- **More workers for pieces of any size.** Each worker may have 16 KiB on its way whatever its credit, so fresh reports would wait longer on a narrow link.
