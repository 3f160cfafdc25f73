# Bug 133: read errors on every `directory` file took the group's secrets

Status: fixed. Found by review of earlier fixes.

After a blackout, no server could read its `directory` file for a minute, on disks that otherwise worked. Every one set that file aside.

The fix of bug 1 gave that file up without asking anyone, since the control group has the directory. But the file also has the group's wrapped secrets, which are in no log. That bug's test failed the reads of every other kind of file.

The file is now given up only once a peer answers that it is in service with a replica that is not blank. Having no directory, the server asks up to 16, beginning with those in its `founding.json`
and following any later directory that they give. At first it followed none, and in storm seed 333 a server stayed out because they had all been drained.
One peer proved too few, and it now takes three (bug 156). The cost is that if none of the first ones answers, an operator must move the file away, as the error says.

The test is `the_last_files_that_have_the_groups_secrets_are_not_given_up` in `simulation/tests/damage.rs`.
