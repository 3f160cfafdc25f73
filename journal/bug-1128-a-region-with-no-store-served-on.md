# Bug 1128: a region with no store serves on after a restore

Status: open. Found by a tester of upgrades.

Only one of two regions had a store. After `restore --despite-running` that one read the note and stopped. The other went on acknowledging, since each shard asks only its own region's store.

To pass the note on takes a new message, and so a new group version. The test is `rivals::known_issue_1128_a_region_with_no_store_stops_with_the_rest_of_its_group`.
