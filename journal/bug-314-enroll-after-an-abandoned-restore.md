# Bug 314: after a restore was given up, `enroll` made credentials that could not report

Status: fixed. Found by a tester of the operator's commands.

`restore --in-place` was interrupted, and the group went back to its latest disks. From the same folder, `enroll` and `enroll --replace` succeeded, but neither van was ever acknowledged.
A van of a site that the copies lacked also went to another site's shard.

The step that shuts a group saves its key in the folder. That key is for servers only, and is dated after the real group's, so `enroll` preferred it. The restore had also noted the site's prefix as lost.

`enroll` now takes the group's key in place of one for servers only, unless the group is itself shut or a rehearsal. It also follows the group's claim to a prefix that only the folder has as lost.
Neither is saved, and no other command does this, so a rehearsal stays one. Without the group, `enroll` refuses from such a folder until the next `rekey --fresh`. No format changes.

`histories/enroll_after_an_abandoned_restore.py` shows all three.
