# Bug 1710: a spell of garbage reads erased a whole inbox

Status: fixed. Found by a tester of clients and connectors, by reading.

**How it showed.** In a test, a chip read as `5a` from a reset until a command came. A finished command was then handed over again.

**Cause.** A first save took any byte but `00` and `ff` as proof that the chip answers, and then tried every slot.

**Fix.** The proof is now some bytes that differ among themselves, and read the same twice.

**Test.** `inbox::no_spell_of_garbage_repeats_a_finished_command`.
