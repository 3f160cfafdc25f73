# Bug 1760: `register` took a key that the group had lost for an old one

Status: fixed. Found by a tester of [bug 1573's fix](bug-1573-register-failed-after-a-new-key.md), which caused it.

A restore or an unsafe recovery lost a van's second new key. `register` then exited 0, and said that the list's key was the outdated one, while the replaced tracker was acknowledged.

**Cause.** It passed over any vehicle whose key the group had ever replaced.

**Fix.** It does so only if the group has counted more replacements than the list has. Otherwise it fails, as it did before.

**Test.** `commands/register_fails_after_a_new_key.py`.
