# Bug 450: small reads that hung shut their caller's window

Status: fixed. Found when a change of timing made `reads_that_hang_in_the_archive_keep_no_others_out` answer 499 queries of 500.

The test had been lucky in its seed. Two of seeds 1 to 8 failed in the same way, with that change and without it.

A server limits the bytes of the pages that a shard owes it, and counts each open query as a page of the usual size. A read that hangs leaves that window once its leader says that it is delayed, which was after 100 ms.
By our reading, a burst of reads of three reports each could so fill it, and a query that needed no disk was told to retry. No answer was wrong.

A read of 16 reports or fewer can crowd no link, and is now called delayed after 20 ms. Seeds 1 to 12 pass, and the test is unchanged. Large reads that hang still hold the window for 100 ms.

To count a small read for fewer bytes would also do, but the test's reads would then never fill a window, and it would no longer check the word of delay.
