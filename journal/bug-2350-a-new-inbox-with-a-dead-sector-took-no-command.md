# Bug 2350: a new inbox with one dead sector never took a command

Status: a limit. Four slots outlast it, and three refuse the command. See [a later design](unknown-is-not-gone.md).

With 12 KiB in sectors of 2 KiB and the first one dead, every boot gave `WRENFIELD_FLASH_FAILED`. The proof that the chip answers used only the first 2 KiB of the one exposed slot.

A fix tried each 2 KiB that a record takes, and the fix of [bug 2352](bug-2352-a-bad-bit-line-failed-the-proof.md) let a bad bit line pass. Both also let more misreads pass, which erased a used inbox and repeated a finished command ([bug 2400](bug-2400-a-misread-that-passes-the-proof-erases-an-inbox.md)). A refusal is the lesser harm, so both were undone for the inbox.

So a new inbox of two or three slots is refused if its first 2 KiB are dead, and with some bad bit lines there. No command is lost or repeated. A slot that is wholly dead is [bug 2380](bug-2380-a-new-inbox-needs-its-first-slot.md).

The tests are `known_issue_2350_so_it_does_with_a_dead_first_sector` and `known_issue_2350_so_it_does_with_a_bad_bit_line`, which are expected to fail.
