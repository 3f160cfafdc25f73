# Bug 862: a restore's copies were hard links

Status: fixed. Found by a tester of use in the field.

Shredding a rehearsal's folder destroyed the real group's archive.

**Cause.** In a folder, the library copies with a hard link.

**Fix.** The bytes are read, and written to a new file. So a folder now needs room for a second copy, as a bucket always did. Copies that an earlier release made are still links.

**Test.** `an_original_outlasts_the_shredding_of_its_copy`.
