# Bug 600: a restore passed over what it could not read

Status: fixed. Found by an independent check, before any release had `restore --disk`.

With the old disks mounted read-only, every log was left out with a warning. The restore ended well, with half of the reports gone and a revoked vehicle served.
Logs are now read through a folder of links, and one that cannot be read is an error.

A checkpoint or a directory that could not be read was still taken for none, and its replica was dropped in silence. An error in reading one now stops the restore, even with `--yes`, since it may pass.
One that is damaged, or a checkpoint that is missing from a log which needs it, is named in a question of its own. To stop at that too would cost a whole disk for one shard's damage.

A piece that cannot be read is decoded from others, and the command asks if that fails. A log whose end is missing cannot be told from an earlier copy, and counts as one.

`histories/read_only_disks.py` and `histories/restore_passes_over_a_bad_checkpoint.py` show it.
