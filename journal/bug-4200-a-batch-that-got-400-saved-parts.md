# Bug 4200: a batch that got 400 saved its other shards' parts

Status: fixed. A tester of the core found it.

Only a shard looked at a part's `writer`. One shard's refusal of 0, or of a number that was too far ahead, became the whole call's, though other shards had saved their parts and granted their claims.

The server that is called now refuses 0 before it asks any shard. A number that is too far ahead [fails only its own part](bug-4045-fast-clocks-locked-a-gateway-out.md). The test is `gateways/batch_that_gets_400_saves_other_shards_parts.py`.
