# Bug 2380: a new inbox of three slots is refused if its first is wholly dead

Status: a limit. Four slots outlast it, and three refuse the command. See [a later design](unknown-is-not-gone.md).

With three sectors of 4 KiB and the first dead, every command gives `WRENFIELD_FLASH_FAILED`. No command is lost or repeated.

A chip that shows no record may be misreading, so a first save erases only *exposed* slots until the chip has answered. No two in a row are exposed, which keeps one of a finished command's two copies safe ([bug 1609](bug-1609-one-spell-repeats-a-finished-command.md)). In a ring of two or three, that leaves only the first.

A dead slot and a misreading chip look alike there. To try a second slot would trade this refusal for a repeated command, so nothing was changed. Four slots have two that are exposed.

The test is `known_issue_2380_so_it_does_if_all_of_that_slot_is_dead`, which is expected to fail.
