# Bug 1744: the check of old disks ignored zones

Status: fixed. Found by a tester of bug 1461's fix.

`inspect --left-behind` passed disks with the only record of the sites' zones. The list of facts passed over the layout whole, since a restored group has its own. But a restore keeps the zones.

The layout and its sites are now taken apart too. Each site, its zone and the settings of `placement` are facts.

The case is `histories/left_behind_names_every_kind.py`, under number 1461.
