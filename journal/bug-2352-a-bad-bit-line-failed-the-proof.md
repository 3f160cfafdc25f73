# Bug 2352: a new outbox with a bad bit line was refused for ever

Status: fixed for the outbox. Found by a tester of vehicles, in the fix of [bug 2240](bug-2240-a-partial-misread-erased-the-outbox.md).

One bit of each 256-byte page stayed 1, and 0 reports of 10 were saved. Before that fix 8 or 9 were, and now 9 or 10 are. The rest are refused at their push.

The proof's eight patterns had the seeds 0 to 7, so most of their bits were alike, and that one cell spoilt them all. Every other pattern is now the complement of the last. A stuck line of the bus still spoils each.

That alone would also pass a fault at one place in every *read*, which is [bug 2383](bug-2383-a-wrong-bit-in-every-read-passed-the-proof.md).

No proof in one place can tell a bad bit line from a passing misread of the same bit of every page. Such a spell from a boot did erase an inbox ([bug 2400](bug-2400-a-misread-that-passes-the-proof-erases-an-inbox.md)), so the inbox has the old patterns again, and a bad bit line there is open as [bug 2350](bug-2350-a-new-inbox-with-a-dead-sector-took-no-command.md).

The test is `a_new_chip_works_with_one_bit_stuck_in_every_page_of_those_sectors`.
