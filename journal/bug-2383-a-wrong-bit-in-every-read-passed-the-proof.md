# Bug 2383: one wrong bit in every read had a finished command handed over again

Status: fixed. Found by a developer, in a test for the fix of [bug 2352](bug-2352-a-bad-bit-line-failed-the-proof.md).

The lowest bit of each read's first byte was stuck high. An inbox's record takes several reads, so none could be corrected. But one of the proof's patterns had that bit set, so the chip passed, and a first save erased every slot.

Each pattern's second read is now in two parts. A worn cell stays in its place, and this fault moves, so the two reads differ.

The test is `no_spell_that_spoils_only_some_bits_repeats_a_finished_command`, which now tries each bit of a read's first byte.
