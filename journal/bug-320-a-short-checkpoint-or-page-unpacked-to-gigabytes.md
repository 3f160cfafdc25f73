# Bug 320: a short checkpoint or page could still unpack to gigabytes

Status: fixed. Found by review of the fix of [bug 298](bug-298-a-message-of-the-copy-protocol-took-any-memory.md).

That fix counted a checkpoint's sessions, and allowed over 2 GB of them. It left four ways round even that.

- It looked for a checkpoint by the reply's first byte. The decoder also takes a number that is spelt in more bytes than it needs, and a reply so spelt was not counted, whatever had been asked for.
- Names are compressed too, and were not counted.
- Nor was the state, in which a segment of a dozen bytes takes about 170 in memory.
- A Parquet page was decompressed to whatever length its header claimed, up to 2 GiB.

A reply's kind is now read as the decoder reads it, and must be the one that was asked for. A checkpoint may be 256 MiB long. Its state, sessions and names together may unpack to 768 MiB, which is worked out
before any is unpacked. An answer about disks may be as long as a frame. A page may unpack to twice what one of the longest reports does, which is 1 MiB.

No format changes. The cost is [a lower limit on one shard](../docs/limits.md#very-large-shards): two to five million vehicles, where it was 25 million. The design has two million in all its shards together.
A false checkpoint can still take what the largest true one would, which is over a gigabyte with its message.

`no_part_of_a_checkpoint_can_unpack_to_a_gigabyte_however_its_variant_is_spelt` and `a_short_page_cannot_unpack_to_far_more_than_the_longest_reports` fail without the fix.
`a_checkpoint_of_four_million_named_vehicles_and_a_long_history_is_taken` guards the other side, with that many blocks.
