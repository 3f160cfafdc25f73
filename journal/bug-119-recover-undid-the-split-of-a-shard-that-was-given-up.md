# Bug 119: `recover` undid the split of a shard that was given up

Status: fixed.

It was found by reading. If a closed parent had been given up, `recover` left its live children out of the directory, with no question about them. If a child had been given up, `recover` took it for a thief's, and
replaced it with one that began from the parent's sessions, and so knew nothing of later reports or revocations.

`recover` builds the tree from what replicas say, and a shard that has been given up has none.

It now speaks for each such shard: it has opened, and it has closed to the children that a directory lists and that replicas bear out. If no directory lists a child that has opened, `recover` names it and asks first.

The two tests in `directory/tests/layouts/recoveries.rs` show the rule. No test runs the command on such a split.
