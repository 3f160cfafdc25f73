# Bug 1604: an urgent report inherited a wiped one's place

Status: fixed. Found by a tester of clients.

A saved urgent record vanished, and its stored end stayed. Across a hole in the ordinary outbox, the next urgent report was taken to be at that end, and was erased unsaved. With no next one, an ordinary report was erased in its place.

A push into an empty urgent outbox now first removes such an end. And while that outbox is empty, a position at that end counts one report as the vanished one.

The test is `an_urgent_report_that_is_saved_and_vanishes_has_no_other_erased_in_its_place`.
