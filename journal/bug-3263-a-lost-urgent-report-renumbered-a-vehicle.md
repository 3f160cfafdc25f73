# Bug 3263: giving up an urgent report renumbered a vehicle

Status: fixed. It lost nothing, but could repeat reports with a renumbering.

Two of 20,000 random lives with misreads, refused writes, delayed packets and decayed reports met it, at seeds 119,524 and 119,946. CI's 2,000 do not.

An urgent report was saved, and then decayed. The ordinary chip refused the write of the position after it. The vehicle gave up the hole, which was all that could account for that position after a boot.

The urgent outbox now stores where the ordinary one has got to before it gives up a hole, as it does for [a report that is saved](bug-1043-a-failed-checkpoint-renumbered-a-vehicle.md). To wait for the ordinary chip instead would hold back the next alarm.

The test is `nor_is_it_renumbered_if_one_is_given_up_while_the_other_chip_takes_no_write`.
