# Bug 3303: a new root signed a thief's list of addresses

Status: fixed before any release.

`root roll` without `--stolen` signed the group's list again, and only warned of addresses that the plan lacked. That signature lasts as long as the new root, so any server could give it to vehicles that had no later list.

The plan's addresses would not do either, since the folder may be an old backup, whose addresses have been given up. So it signs those that both have, and names the rest. A list can only add to home, so to drop too many costs only speed.

A roll also wrote its list into the folder before it had asked or sent anything. If it was refused, and then run with or without `--stolen`, two lists had serial 1. The folder kept whichever had the greater bytes,
and new vehicles that were given the wrong one never fetched the other. It is now written once the group has it.

The test of both is `a_new_root_signs_no_address_that_its_plan_lacks_though_it_is_not_told_of_a_theft`.
