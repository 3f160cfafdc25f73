# Bug 805: a foreign name in the store kept shards down after a blackout

Status: fixed. Found by testers of field use and of leads.

An archive was copied by a tool that writes an empty `FOLDER/` object for each folder. No footprint counted from then on, so every shard stayed down after the next blackout. A file whose name ended in `~` did the same to one shard.

The reader of footprints had to read every name that it listed, and those could not be read back. It also deleted any foreign file that it could read.

It now takes only names of 16 hex digits. Every listing leaves out a folder's own marker, and any file whose name is no valid key. The other listings already parsed their names, but for the one that tells whether a restore's copies have begun.

The S3 library also failed a whole page of a listing if one key had `//` or a control character, and took `NAME/` for `NAME`. Such keys are now taken out of each page before it sees them (`foreign_keys.rs`), and out of lists of versions.
To write our own listing would have meant our own retries and paging too. The library's list of a shared folder's subfolders had the same fault, which stopped a restore, so that now uses our own walk.

`archive/foreign_names_stop_a_shard.py` litters every folder of a folder store, and with `s3` of a bucket.
