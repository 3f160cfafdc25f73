# Bug 304: an interrupted change of a setting undid a later one

Status: fixed. Found by a tester of the core.

Three of the control group's disks hung. `retain 20s` did not return, and was interrupted. `retain forever` then exited 0. After a restart the group kept reports for 20 s, and all 50 had expired.

The leader called a change done if the committed directory had it. An entry with the other value had been proposed, and the undoing was only in the leader's draft, which died with it. Every setting had this fault.

A change is now done only if the entry that is on its way has it too.

`a_setting_is_not_done_while_an_entry_that_would_undo_it_is_on_its_way`, in the simulation's `hung_disks.rs`, fails without the fix.
