# Bug 2400: a misread that passes the proof erases an inbox, and a finished command is repeated

Status: fixed by [a later design](unknown-is-not-gone.md). The rest of this entry is from before that.

A command is finished, and its result is not yet sent. For the next boot the inbox's chip misreads, but still erases. It shows no record, so the next save is taken for the first. If the chip then passes the proof that it answers, that save erases every slot, and the command is handed over again.

The proof asks for 256 good bytes, and a record needs nearly 4 KiB. So a chip that passes may still show no record.

## What was undone

Two fixes had made the proof laxer, and 11 of the tester's 14 spells repeated the command, where 7 had before.

- [Bug 2350](bug-2350-a-new-inbox-with-a-dead-sector-took-no-command.md)'s took any 2 KiB of the slot. With address line 11 high, the upper half reads right.
- [Bug 2352](bug-2352-a-bad-bit-line-failed-the-proof.md)'s made every other pattern a complement, so any one bit that is stuck in every page passed.

The inbox now has neither. The outbox keeps the second, and both keep the fix of [bug 2383](bug-2383-a-wrong-bit-in-every-read-passed-the-proof.md). The cost is that bug 2350 is open again: some worn new inboxes take no command.

The tests are `mailboxes/misread_inbox_repeats_a_command.py`, also with `page`, and `no_spell_that_sets_an_upper_bit_of_every_page_repeats_a_finished_command`.

## What is left

The older 7 are address line 11 low, and six with a wrong bit in every 32nd or 256th byte that one pattern happens to match. No proof in one place can tell those from worn cells.

No cure has been tried. One lead is to stake just one more slot after the proof, and to stop if the record fails there too. A finished record must then still keep one copy, through a power cut as well, and in a ring of three.

The test is `known_issue_2400_nor_does_one_that_sets_the_lowest`, which is expected to fail.
