# Bug 29: the authority's folder was not enough to restore from after a roll

Status: fixed. Found by the review of 7bb62ac.

`restore` asked for a `root roll` on the copy, and that needed `founding.json`, which the guide did not say to keep.

`authority/` now has a copy of that file. It holds no secret that the root key beside it does not.

`commands/restore_after_a_roll_needs_more_than_authority.py` shows it.
