# Bug 1041: an urgent report was saved twice if its erasure failed

Status: fixed. Found by a tester of vehicles, by reading.

If the flash did not take the checkpoint that erases a saved urgent report, ordinary reports went on. The next boot finished the erasure only if both outboxes had the same position, so it sent the report again.

A boot now finishes it if the ordinary outbox is at or beyond the urgent report's end. The test is `one_whose_erasure_failed_is_not_sent_again_after_a_later_boot`.
