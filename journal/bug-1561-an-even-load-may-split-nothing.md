# Bug 1561: load that is added evenly may split nothing

Status: open, and no fix has been tried. Found by a review of tests that had been eased. It loses nothing.

The audit's `autosplit` added eight busy vehicles to one site, and waited for another split. After that failed, it picked them all from one shard.
Spread evenly, they raise the fair share as much as any shard's load, so the hottest shard stays near the rule's threshold.

The audit's scenario `known_issue_1561` has the first workload. It is expected to wait in vain for that split, and says whether it did.
It is played only when it is named. Its one run stalled as expected, and ended as inconclusive because the checker missed the forgery `only_two_disks_are_current`.
