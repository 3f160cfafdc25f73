# Bug 2: with one server down, some queries never ended

Status: fixed. Found by the review of 7bb62ac.

With one server down, a new or parked vehicle could not be queried once its shard had a few hundred segments. Nor could a span of time within a large segment.

A lookup runs again after each fetch, and relied on a cache of 64 MiB to get back to where it had been. Once it needed more, it evicted its own first blocks for ever.
It was also routed by its newest segment alone, which every server has whole while one is away, so the leader fetched all the others.

- A search keeps what it has found of each segment, from run to run and from one try to the next (`storage/src/reads/findings.rs`). That holds for archived segments whose indexes are not on the disk, too.
- A lookup holds the blocks that its last run used, so it needs no cache at all.
- A time is found by bisection, and not by reading every earlier report.
- A server that turns out to lack a part passes the lookup to its holder, and a long walk asks for nine segments at a time.

**What it costs.** Up to 4,096 searches are remembered on a server. A run of segments without the vehicle takes one entry, however long it is. With a retention, a lookup decodes its first page twice.
A search of very many segments on distant servers may still need several tries, but each goes on from the last.

The tests are `a_time_is_found_in_a_large_part_whose_holder_is_gone_without_reading_all_of_it`, `with_two_disks_gone_and_no_cache_a_search_reads_each_segment_once_however_often_it_is_tried` and `a_server_that_has_only_the_newest_part_passes_a_search_to_the_holder_of_the_rest`
in `storage/tests/disk/coded.rs`, and `saved/one_server_down_stops_a_query_by_time.py`. Two simulated processes in three now have a cache of 16 KiB or none.

`a_vehicle_that_was_parked_for_most_of_a_long_history_is_read_with_any_two_servers_down` in `simulation/tests/history.rs` has the whole path, with retries.
`saved/one_server_down_hides_late_vehicles.py` holds too, with some 370 segments. It takes about 14 minutes to make them.
