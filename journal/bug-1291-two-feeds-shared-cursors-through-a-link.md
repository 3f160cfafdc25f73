# Bug 1291: two feeds could share one file of cursors through a link

Status: fixed. Found by a tester of clients, by reading.

Since bug 1111's fix a save follows a link, but the lock was still made beside the link. It is now beside the target. The test is `a_file_that_is_in_use_cannot_be_opened_through_a_link`.
