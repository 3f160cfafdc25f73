# Bug 35: an old provisioner's server never joined a restored group

Status: fixed. Found by the review of 7bb62ac.

`add` succeeded, but the folder that it wrote had the lost group's founding file.

`add`, `recover` and every fresh rekey now compare the group's id with their folder's, and refuse with the next step, which is to issue a new provisioner.

`commands/old_provisioner_adds_to_the_old_group.py` shows the refusal, and that a new provisioner works.
