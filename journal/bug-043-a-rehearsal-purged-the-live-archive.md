# Bug 43: rehearsing `restore --in-place` purged the running group's archive

Status: fixed. Found by the review of 7bb62ac.

Copies of the disks were restored on spare machines that could reach the store. They purged the running group's objects, and its later reports were gone.

The copies have the group's id and folder, and nothing in the store said which of two histories might change it.

A store now has one owner, which every upload, backup and deletion checks (`storage/src/ownership.rs`). `restore --in-place` and `archive set` claim it only after a roll call of 6 s, which the owner's servers answer through the store. `--rehearse` never claims it, so those servers only read.

It costs a restore 6 s for each store. Each region's servers look for a roll call with two or three `HEAD` requests a second in all, which the counts of traffic leave out. A server that is changing the store also checks its owner, at most every 5 s. A running group that is down, or cut off from its store, cannot answer. Nothing can tell that from a group that is gone, so a rehearsal should always be given `--rehearse`, and the command says so when it asks. A group that had lost its store that way, while it was down, served nobody until its own `restore --in-place`, and then had all its reports.

`a_rehearsal_cannot_take_the_running_groups_store_and_changes_nothing_in_it` shows it with real processes, and `rehearsal_destroys_live_archive.py` with two whole groups.
