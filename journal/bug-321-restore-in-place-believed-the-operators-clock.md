# Bug 321: `restore --in-place` believed the operator's clock

Status: fixed. Found by review of the fix of [bug 281](bug-281-a-lost-historys-later-root-stops-the-restored-group.md).

A group with no archive went back to its cold copy twice, the second time with an old copy of `authority/`. The operator's clock was an hour ahead for the first restore, or an hour behind for the second.
One server then booted on its disk of the lost history, and the four restored servers stopped.

Nothing but their dates can order two restores from one copy, and the date was that of one machine.

The command now reads the servers' clocks before it shuts the group, and refuses if most are more than a minute from its own. `--trust-clock` overrides that.
It costs one more call to each server. If the operator's clock and most servers' are wrong alike, nothing can tell, and the guide says how to go on.

`restore_in_place_believes_a_wrong_clock.py` failed without the fix, with `ahead` and with `behind`.
