# Bug 3721: the ack of a packet that was held said that no command waited

Status: fixed. [An independent check](the-check-of-0.4.0.md) found it, in the recorder's run 37201.

A leader holds a packet that has overtaken the one before it, and judges it when that one comes. That path made its verdict with no word of the mailbox, so its ack said that nothing waited.
The earlier packet's ack said so rightly, but if that was lost, the command waited for the vehicle's next report or poll. No command was lost.

The recorder's vehicles have one packet in flight, so it seldom makes the case. Here a retry with more reports was trimmed by its receiver while the shard had no leader, and then overtook the first part.

Both paths now ask the mailbox in the same way. The test is `mailboxes/held_packets_ack_says_nothing_waits.py`, which fails on the code before the fix.
