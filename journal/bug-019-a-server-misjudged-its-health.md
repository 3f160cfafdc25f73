# Bug 19: a server was healthy with no nonces left, and judged itself by closed shards

Status: fixed. Found by the review of 7bb62ac.

Both were found by reading. A server counted as having nonces once it had ever been granted a range, so routes stayed with one that could seal nothing. It now needs one that is unused.

It also decided whether it was cut off by asking its site's roots, which take no reports once they have split. It now asks the open shards under those roots, up to eight as before. A shard that a split has just
brought has 2.5 s to answer, so that a split moves no routes. Nonces still come from the roots.

`a_server_whose_range_is_used_up_has_no_nonces_until_it_gets_another` in `server/src/ingress/mod.rs` and
`after_a_split_a_server_judges_itself_by_the_shards_that_take_reports` in `server/src/health/mod.rs` show them.
