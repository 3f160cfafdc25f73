# Bug 2240: a chip that misread only some bits had its whole outbox erased

Status: fixed, and [a later design](unknown-is-not-gone.md) keeps reports out of the staked sectors.

One lane of the bus read as zeros from a boot through a push. No record could be read, but three quarters of bug 2045's pattern could, and that passed for proof. Checkpoints then erased one sector after another.

The test tries every stuck line and lane of buses of 8, 16 and 32 bits, and noise. It showed two more ways to the same loss.

| Cause | Fix |
|---|---|
| The proof allowed 8 wrong bytes in 32, for worn cells | Eight patterns of 256 bytes are written. One must read back exactly, and each the same twice. Worn cells spoil only their own places |
| One header that read by luck spared the chip any proof | Proof is asked whenever no whole checkpoint has been read, unless most reports read flawlessly. No sector that shows a report is staked, [unless all of its reports are acknowledged](bug-2382-a-worn-outbox-could-stake-only-dead-sectors.md) |
| A checkpoint with no key is mostly zeros, so it read through a line that was stuck low | The key's place is filled with the pattern. Earlier releases ignore it |

Of 650 trials, 198 lost more than the staked sector at first, 5 after the first two fixes, and none after the third.

A checkpoint that an earlier release wrote before its first handshake key is still mostly zeros, until the next is written.

It costs 2 KiB of writing once in an outbox's life.

The tests are `ageing::so_does_one_that_misreads_only_some_bits`, and `a_new_chip_works_with_worn_cells_in_both_of_the_sectors_that_are_staked`, which shows that the proof is not too strict.
