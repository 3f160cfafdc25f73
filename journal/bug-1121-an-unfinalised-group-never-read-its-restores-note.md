# Bug 1121: an unfinalised group never read its restore's note

Status: fixed. Found by a tester of upgrades.

A running group read the note `restored` only as it left a footprint, and leaves none until its upgrade from 0.1.0 is finalised. So it served beside its successor for good.

Such a group now looks for the note whenever it would have left a footprint, and writes nothing.

The test is `rivals::a_group_that_wakes_after_its_restore_acknowledges_nothing_even_before_it_is_finalised`.
