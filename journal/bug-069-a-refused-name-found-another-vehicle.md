# Bug 69: a refused name found another vehicle

Status: fixed.

`van-4275327` and `van-20624869` share a 48-bit hash, so the second is refused. But `query`, `revoke` and `erase` of the refused name then acted on the first vehicle.

A look-up compared only the hash, though the shard had the name.

Shards now give the name that they have, and `Namesake::choose` compares it. Of a vehicle that was never registered, the group has only the hash. A command then checks the local ledger, and `erase` refuses unless that ledger or a session id vouches for the vehicle. On a machine with no ledger, `query` and `revoke` still go by the hash for such a vehicle, since nothing else is known.

`a_name_is_not_taken_for_another_with_the_same_hash`, `an_unregistered_vehicle_is_not_erased_on_the_word_of_a_hash` and `answers/refused_name_finds_another_vehicle.py` show it.
