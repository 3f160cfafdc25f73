# Bug 1609: a spell of erased reads that outlasted a reset repeated a finished command

Status: fixed. By [a later design](unknown-is-not-gone.md), two slots are never staked. The rest of this entry is from before that.

**How it showed.** The inbox's chip began to read as erased as `finish` wrote its second copy, and did so through a reset. The command was handed over again. The tester's fuzzer saw it with four slots too.

**Cause.** Flash that seems blank can be tested only by a write, so a first save erases some slots before the chip has answered. The fix of bug 904 *exposed* every other slot to that, and relied on two copies side by side. But a save in a spell erased each other slot in turn, and gave up on it at its first chunk. That left one copy, on any number of slots, and it could be in an exposed one.

**Fix.** The first copy of a finished record goes to a slot that is never exposed. With two slots, an open command leaves that one free. A save also writes a whole record before it reads any back, so one that fails only by a misread leaves a copy. The first change alone was not enough: the save that follows the result's receipt could still erase the safe slot.

To have `finish` fail without its second copy was rejected. With one dead slot of two, the application would be handed its command until the next reset.

**What cannot be fixed.** With two slots, a power cut in a save leaves one record, in either slot. If the chip then reads as erased, and yet erases, it cannot be told from a new one, and whichever slot is tried may be that one. The group has every finished command's result by then, so only a restore or a stolen server would offer one again. Three slots leave two unexposed, and the firmware's guide says so. A write to the unused end of a slot would need no erasure, but its repeat would break the promise of `Flash::write` that the range is erased.

Four more ways were weighed for two slots, and none was built:

| Option | Why not |
|---|---|
| Require three | Firmware that gives the 8 KiB which 0.2.0 asks for would take no commands after an update |
| Save in another order | Each slot must be erased in the end, and the other then has the only record |
| Probe an unused end only once in each boot | A spell through two boots writes it twice. Nor does it help if the chip reads as zeros or junk, as a new one may |
| Copy a lone record at the next boot | The spell may begin with that boot. And a misread of one slot would then erase the newest record |

**Cost.** At times a fifth erasure for one command, on two slots. The format is unchanged.

**Tests.** `inbox::no_spell_that_begins_in_a_save_and_outlasts_a_reset_repeats_a_finished_command` and `inbox::a_finished_command_that_has_no_second_copy_outlasts_a_spell`, on two to five slots. `inbox::three_slots_outlast_a_power_cut_and_then_a_spell` cuts the power throughout the next six saves, and `inbox::known_issue_1609_...` does the same on two.
