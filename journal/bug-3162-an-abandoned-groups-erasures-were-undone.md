# Bug 3162: a restore undid the erasures of the group that it abandoned

Status: fixed. Found by a tester of the left-behind file, on real processes.

A restored group erased a van, and was then given up with `restore --abandon-later-group`. The new group served the van's reports from before the first restore. The refusal had named only reports and revocations as the price, and the guide said that any source's erasure holds.

The abandoned group's erasures now go the way of the list of endings, from its backups and from its entries in that list. Only backups that the root vouches for count, and the command warns if it cannot read or check them. It does not fail, since damage may be why the group is abandoned.
Revocations stay as they were, because that flag is the operator's word that they may be undone.

A backup does not say whether an erasure took all that the van then had. If the van had reported since, and the list lacked the erasure, it went by its numbers. That covers every report that the abandoned group had, but not those that only the new restore's disks have.
It now follows the rule for two forks: an erasure that took all that the two histories shared is for every report from before its date.

The tests are `left_behind_of_a_rival.py abandoned` and `abandoned_erasure_spares_unarchived_reports.py`.
