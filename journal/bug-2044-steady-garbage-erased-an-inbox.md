# Bug 2044: steady garbage erased an inbox

Status: fixed. Found by a tester of clients and connectors.

**How it showed.** After a reset, the chip gave each byte one place late. A finished command was then handed over again.

**Cause.** The fix of bug 1710 took any uneven bytes that read the same twice as proof that the chip answers. A first save then erased every slot.

**Fix.** The proof is now 32 uneven bytes of the record that was just written.

**Cost.** A new inbox takes no command if no exposed slot keeps any part of a record.

**Test.** `inbox::no_spell_of_steady_and_uneven_garbage_repeats_a_finished_command`.
