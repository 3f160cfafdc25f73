# Bug 171: `unsafe-recover` signed what a thief had added

Status: fixed.

Found by review of `unsafe-recover`.

The root signs the whole list of abandoned servers and shards at each unsafe recovery. The command took the earlier entries from the layout of the first server to answer. A stolen one could add an honest server to them,
and so get the root's signature on an ending that nobody had been asked about, and that cannot be taken back.

The command now stops unless those entries are just the ones that the root has signed, and says to ask another server.

`an_unsafe_recovery_signs_nothing_that_a_thief_has_added_to_the_earlier_ones`, in `tests/processes/stale_folders.rs`, shows it.
