# Bug 2243: a chip that misread only some bits had a finished command handed over again

Status: fixed. Found by a tester of vehicles.

Bug 2044's proof that a chip answers was any 32 uneven bytes of a record. Some are nearly all zeros, and read back though a lane is stuck low. A first save then erased every slot.

The inbox now uses [the outbox's proof](bug-2240-a-partial-misread-erased-the-outbox.md). That was not enough: the test still failed with one line of 32 stuck low. An inbox that has held no command saves records that are mostly zeros, which can read while the later ones do not.
So the unused entries are now filled with the proof's pattern. Earlier releases ignore them. Such a record of 0.2.0's stays until the ring has been round once.

A first save that fails costs one more erasure.

The tests are `no_spell_that_spoils_only_some_bits_repeats_a_finished_command`, and `a_new_inbox_works_with_worn_cells_in_its_only_exposed_slot`, which shows that the proof is not too strict.
