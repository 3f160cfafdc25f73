# Bug 1130: one odd name cut a folder's listing short

Status: fixed. Found by a tester of bug 805's fix, which caused it. No release has it.

A folder store held one file with a Latin-1 name. `erase --now` exited 0 while an object still had the reports.

Bug 805's fix passed over the library's `InvalidPath` errors, on the wrong guess that its listing goes on after one. It ends there, so every later object seemed absent.

`Store::list` now passes over no error, for a folder or for S3. We walk a folder ourselves, as `Store::names` already did, and leave out only the names that are no valid keys.
A folder's names must now all be read within 30 s. Its files are still looked at 1,024 at a time.

The test is `names_that_are_no_keys_hide_no_object`, in `archive/src/store/folder.rs`.
