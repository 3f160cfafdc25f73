# Bug 602: a restore ignores older disks' pieces of what was archived since

Status: fixed. Found by an independent check.

A restore wrote again from the disks only those segments that its latest source had not archived. If the store had lost the rest, they were given up, even when older copies of the disks still had them as pieces.
The command said so and asked, and reads that needed them were refused, so no answer was wrong.

The survey now lists the store. From the first missing object that some disk has reports of, every segment counts as unarchived, and the store's surviving objects are one more source for them (`Refill::plan`).

We did not mend just the missing parts in their places. An older disk usually ends within a segment, since later flushes were compacted into it. To keep its half, the segment must be split, which renumbers every later flush, and objects have those numbers in them.
So a restore that has lost one old object encodes that shard's later history again. Two things follow from that:

- A later object that is damaged is lost whole, where a copy would have kept its sound pages. The command says so, and asks.
- If a lost purge has replaced a later object, that one must keep its numbers, so nothing before it is mended.

`histories/restore_ignores_older_pieces.py` failed without the fix, with 5 of 65 reports. Its case `part` has the disks end within a segment. The storm of restores loses objects too.
