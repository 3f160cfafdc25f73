# Bug 4084: a quiet shard's lost `.sessions` file was not written again

Status: fixed. Found by a tester who tried earlier suspicions.

A leader looked for its last backup by name, and not for the base or the layout that it needs. So `status` was `healthy` for up to an hour while no restore was possible.

**Fix.** The server remembers what its last backup of each shard rests on, and the look asks for each. If one is missing, the leader makes another backup, which writes it again. That costs one or two more requests for each look.

Looks still come after a minute and at each doubling of that, so a loss goes unnoticed for at most as long as the backup was old, as for the backup itself.

**Test.** `a_quiet_shards_base_is_written_again_soon_after_it_is_lost`, in the simulation.
