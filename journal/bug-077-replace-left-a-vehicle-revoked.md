# Bug 77: `enroll --replace` left a vehicle revoked

Status: fixed. Found by the review of 7bb62ac.

Given the public key that had been revoked, the command reported success, and changed nothing.

The leader took the same key for a repeat of an earlier call, which must not undo a later revocation.

It now refuses that call, and gives the key's serial number. A call that quotes the number ends the revocation and every ticket, and changes the number, so a late repeat still undoes nothing. The command makes both calls.

`a_revoked_key_is_trusted_again_only_on_purpose_and_not_by_a_late_repeat` and `answers/replace_leaves_it_revoked.py` show it.
