# Bug 312: a lost site's vehicle stopped `root retire` and `register`

Status: fixed. Found by a tester of the operator's tools.

After a restore had lost a site, both commands failed on the first of its vehicles in `vehicles.csv`. A stolen root could then not be ended.

They passed over a vehicle whose name was taken, but not one whose shard was missing. They now pass over both, and name them.

`histories/lost_sites_van_stops_a_retirement.py` is broken without the fix.
