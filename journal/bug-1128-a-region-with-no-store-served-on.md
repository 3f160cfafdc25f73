# Bug 1128: a region with no store served on after a restore

Status: fixed from group version 3, while the regions can reach each other. Found by a tester of upgrades.

Only one of two regions had a store. After `restore --despite-running` that one read the note and stopped. The other went on acknowledging, since each shard asked only its own region's store.

A server whose shard has read the note now tells every server that has no store, every 2 s. Those serve nobody until 30 s after they last heard it, so deleting the note still lets the group go on.
The word is not signed. A stolen server can use it to stop such a region until it is removed, and could already stop any.

The test is `rivals::a_region_with_no_store_stops_with_the_rest_of_its_group`.
