# Bug 375: Spark would refuse the tables

Status: fixed.

The tables had writer version 7 and columns that cannot be null, but did not list the feature `invariants`. Delta for Spark checks that whenever it opens a table, even to read it.

They now list it, and the keeper adds it to an older table in its first round. Letting the columns be null would have done too, but would have changed the schema that readers see.
Our writer of checkpoints had allowed a list only one entry, so it has gained repetition levels.

Spark itself was not run. The rule is applied to real logs in `answers/table_leaves_out_a_missing_object.py`, and a unit test in `delta/log.rs` upgrades an old one.
