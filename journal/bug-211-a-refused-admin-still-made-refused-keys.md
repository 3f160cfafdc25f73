# Bug 211: with a refused admin, commands still made keys that were refused

Status: fixed.

Found by a tester of the fixes of bugs 193 to 198.

From a copy of the folder whose admin had since been replaced, `credential issue` and `enroll` succeeded for names that the group had given out since. The new keys were refused, and one was written over a key that worked.

The fix of [bug 195](bug-195-a-refused-admin-skipped-the-checks-of-the-root.md) read the group as a visitor, but used that only to check the root. Now `credential issue` also goes by the group's records of the name that it was given. It takes no others
into the folder, since a thief may be why the admin is refused. `enroll` asks as the visitor whether the names are free. A reader may not ask that, so a visitor that the folder's own root certifies is now an admin.

A refused admin still cannot register the vehicle, and `enroll` says so. Nor does the folder learn in this way of servers that were added or removed elsewhere.

`commands/refused_admin_makes_refused_keys.py`, in `testing/reproductions`, shows it.
