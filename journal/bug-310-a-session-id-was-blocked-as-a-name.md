# Bug 310: a session id was blocked as if it were a name

Status: fixed. Found by a tester of the operator's tools.

`revoke --unregistered` and `restore --in-place --revoked` were given the session id of a vehicle that the group did not know. Both said that it was blocked, and its reports were then saved.

They hashed the sixteen digits as a name. Such a word may be either, so it is now revoked as a session and blocked as a name. If no shard has its prefix, the command says that only the name is blocked.

`commands/session_id_is_blocked_as_a_name.py` is broken without the fix, with and without `plain`.
