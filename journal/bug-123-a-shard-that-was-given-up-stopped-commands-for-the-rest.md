# Bug 123: a shard that was given up stopped commands for the rest

Status: fixed. Found by review of earlier fixes.

`vehicles` failed part way through. `register` and `root retire` go through every vehicle too, and would have stopped at the first of that shard's, so a stolen root could never have been retired.

Each took the refusal for one shard as the end of the command.

They now pass over such a shard. `vehicles` lists the rest and then fails, naming it, and `register` names each vehicle that it could not register.

`commands/given_up_shard_leaves_loose_ends.py` shows it.
