# Bug 4072: 0.3.0's `feed`, `export` and `vehicles` stopped, against the changelog

Status: fixed. A tester of an operator's tools found it. They failed with an error, and gave no wrong answer.

**The cause.** They read the directory first, and refuse one with a variant that they do not know. Servers hid the new kinds of credential from them, but not from an admin, and never hid `redundancy light`.

**The fix.** A caller that names group version 3 is shown `coded` for `light`, and none of the new records, whatever its role. It has no use for either: a group has them only once it is finalised, and that release then refuses the root's folder.

**Test.** `released/earlier_command_line_fails_after_finalising.py`.
