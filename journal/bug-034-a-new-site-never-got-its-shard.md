# Bug 34: a new site never got its shard

Status: fixed. Found by the review of 7bb62ac.

Once a third of the servers had been removed away from the root key, `add --resume` always failed for want of two thirds of them.

It counted every server that the folder had in service. It now leaves out those that most answers have as removed, and those that no answer lists, as after a restore.

`commands/new_site_never_gets_its_shard.py` shows it.
