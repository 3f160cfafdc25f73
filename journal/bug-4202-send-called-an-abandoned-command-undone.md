# Bug 4202: `command send` said that an abandoned command was not done, and advised a new key

Status: fixed. A tester of the core found it. It took only a late receipt.

A sender that followed the advice had the work done twice. The repeat counted `abandoned` among the states in which a command was never offered.
It now says that the vehicle may have done it, and to look before sending it again.

**Test.** `mailboxes/send_says_that_a_done_command_was_not_done.py`.
