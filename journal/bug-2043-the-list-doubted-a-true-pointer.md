# Bug 2043: `--newest` dropped a true pointer if a tracker had been off for a minute

Status: fixed. Found by a tester of bug 1607's fix.

A tracker with no date had an urgent report saved ahead of its backlog, and was off for 75 s. `--newest` then gave the last of the backlog.

The backlog is dated late by the time off. A server drops a pointer to a report that seems over 60 s older, and searches no further back than that.

That doubt cannot just go, since 0.2.0's firmware does point at old reports when its clock begins again, and the two cases look alike. So the one who knows says so. A vehicle that has counted the overtaken reports sets the pointer's top bit, and a server then follows it whatever the dates.
Release 0.2.0 would misread the bit, so it needs feature `04`, which comes with group version 3.

It costs up to 3 bytes in each packet of such a backlog. The search goes back until it finds the report, within a page's usual time. The Python vehicle needs a clock that runs through reboots, and does not set the bit.

The tests are `vehicles/newest_after_a_spell_switched_off.py` and `it_vouches_for_a_pointer_only_to_a_group_that_knows_of_that`.
