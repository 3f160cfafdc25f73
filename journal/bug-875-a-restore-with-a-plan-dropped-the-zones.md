# Bug 875: `restore --plan` dropped the zones

Status: fixed. Found by a tester of restores.

The command demanded an edited copy of the plan. With one zone of three down, the new group then acknowledged nothing.

**Cause.** `wrenfield placement` changes no folder, and the backup's zones were taken only if no plan was given.

**Fix.** They are also taken if the plan has all the group's sites, and leaves the zones and the spread as the folder has them. Otherwise the plan decides, and a note says so.

**Test.** `testing/reproductions/sources/plan_that_lacks_the_zones.py`.
