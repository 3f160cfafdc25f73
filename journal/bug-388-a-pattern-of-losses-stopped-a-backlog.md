# Bug 388: a pattern of losses stopped a backlog

Status: fixed. Found by a review.

On a link that lost exactly every third packet, a vehicle sent 532 kB in 30 s and saved none of its 10 kB. It answered each Gap at once with its least window, which is three packets, so the first was lost again.
A Gap is an answer, so it ended any back-off.

After a second Gap with nothing saved in between, the vehicle now sends one packet at a time, as it does after silence or a refusal. A lone packet is either saved or timed out, and timeouts back off.
Vehicles that have 470dfff1's library keep the fault until their firmware is updated.

The test is `a_backlog_crosses_a_link_that_loses_packets_in_a_pattern`.
