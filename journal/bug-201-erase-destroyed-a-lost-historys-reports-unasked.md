# Bug 201: `erase` destroyed a lost history's reports without asking

Status: fixed.

Found by a tester of the fixes of bugs 182 to 190.

After an unsafe recovery a van counted no reports, and the store had the only copies of 20. With no `--yes` and no terminal, `erase --now` destroyed those, and said that there had been none.

The command asked only if the vehicle counted reports that were not erased. But an erasure is also for those of lost histories, which nothing counts.

In a group that has been through a restore or an unsafe recovery, it now always asks, and does not say that there were none. The cost is that a mere repeat asks there too, and that a vehicle with no reports costs a call to each server.

`erase_destroys_a_lost_history_unasked.py` shows it.
