# Bug 66: a rehearsed restore kept erased reports

Status: fixed. Found by the review of 7bb62ac.

A rehearsal of `restore` left a copy of the whole archive in the running group's store. `erase --now` then said that the bytes were gone from the
archive.

The running group did not know of the copy, and nothing said to delete it.

`restore` now leaves a note in the folder that it copies from (`storage/src/archive/copies.rs`), and says to delete the copy after a rehearsal. A
purge does not finish while a noted copy has the erased reports, and `status` and `erase --now` name the folder. The purge does not delete it, since
that group may be in use. If it is, the operator
repeats the erasure there and deletes the note, as the message says. The same holds the other way round, which is bug 118.

`rehearsal_keeps_erased_reports.py` shows that the command waits, names the folder, and ends once it has been deleted.
