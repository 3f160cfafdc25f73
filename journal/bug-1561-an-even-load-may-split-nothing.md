# Bug 1561: load that is added evenly may split nothing

Status: fixed where vehicles fall behind, and open while they keep up. Found by a review of tests that had been eased. It loses nothing.
What is left is not fixed. It is among [the known issues](../docs/known-issues.md#overloads), and keeps its test.

The audit's `autosplit` added eight busy vehicles to one site, and waited for another split. After that failed, it picked them all from one shard.

**The cause.** Spread evenly, load raises the fair share as much as any shard's rate, so no shard becomes hot. The rule for shards that cannot keep up did not help either.
It held that if most of a site's shards are behind, a split is no cure. That is wrong where the site has more servers than shards: two leaders could stay overloaded beside a third server that led nothing.

**The fix.** Shards that are all behind now split while their home has fewer shards than servers. In simulation, two shards on three servers were overloaded alike for three windows. Neither split on 5 seeds of 8 before, and on none after.

**The cost.** If what they share is a link, those splits cure nothing, and shards never merge. They end once each server has a shard.

`a_sites_shards_that_are_overloaded_alike_split_if_it_has_a_server_to_spare`, in `simulation/tests/growth.rs`, shows it.
`shards_that_are_all_behind_split_while_a_server_of_their_site_leads_none` shows that the splitting ends.

## What is left

While vehicles keep up, an even load still splits nothing. Nor does it if they are 0.1.0's, which never say that they are behind.
A rule that goes by shares cannot see such a load. One that goes by growth would break `a_whole_fleet_that_reports_twice_as_often_splits_and_moves_nothing`, so we built none. It would take a measure of how busy each leader is.

`known_issue_1561_so_do_they_before_their_vehicles_fall_behind` is the expected failure. The audit's `known_issue_1561` has the first workload, and is played only when it is named.
Its one run, before the fix, stalled as expected, and ended as inconclusive because the checker missed the forgery `only_two_disks_are_current`.
