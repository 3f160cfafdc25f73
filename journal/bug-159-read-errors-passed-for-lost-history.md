# Bug 159: read errors that passed were taken for lost history

Status: fixed.

Found by the storms, once they could fail the reads of a file's bytes alone (bug 157). Five of the first 326 seeds that were run had `status` say that no server had some history, and advise giving it up, while every file was sound.

A piece whose read fails stays on its disk, but leaves its server's inventory. The leader could not tell it from one that is gone. During an unsafe recovery it gives up by itself whatever no holder lists, so a read error
on a surviving server cost that server's parts for good, although the operator had accepted only the loss of others.

An inventory now says whether it leaves out any such piece. While one does, the shard gives up nothing by itself, and `status` names that server, with the reason `read_errors` in place of `history_lost`.
If the errors will never pass, `unsafe-recover --history` gives the parts up as before.

The cost is that an unsafe recovery waits for that command if a survivor has a bad sector in a piece that cannot be rebuilt. Inventories and `status` have one more field.

The test is `an_unsafe_recovery_gives_up_no_part_for_a_read_error_unless_the_operator_says_so` in `simulation/tests/history.rs`, which lost a sound part without the fix. Half of the storms' spells of read errors are now of the new kind.
