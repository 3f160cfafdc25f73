# Bug 247: `status` was healthy while objects were being made again

Status: fixed. Found by a tester of the operator's tools.

After a restore in place, `status` was `healthy` and said that history could be read, while queries failed. That lasted until the shard had written again every object that the lost history had purged.

`status` left those objects out of the damaged ones, so as not to advise putting them back, and nothing else counted them. A leader also called the archive readable after one sample, before its first sweep had shown what was missing.

A shard now says how many objects it has yet to make again, and `reads` fails with the reason `remaking_objects` until there are none. If it has objects from before a cut, `reads` is unproven until its leader has swept the store.

That costs such a shard one sweep before it is healthy after each change of leader. A group that may not write to its store, such as a rehearsal, makes no sweep, so there only a sample or a read finds a missing object.

`healthy_while_objects_are_made_again.py` failed without the fix.
