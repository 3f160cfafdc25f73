# Bug 1060: a lost split took its children's endings with it

Status: fixed. Found by reading, beside bug 882.

If the servers that are left never heard of a split, the parent opens again. It read only its own backup, which ends at the `Close`. Every later revocation and new key was in a child's backup, and was undone.

A shard now follows its backup's `Close` to the backups of its descendants, and repeats theirs too.

The test is `endings::endings_in_the_children_of_a_split_that_was_lost_are_repeated_in_their_parent`.
