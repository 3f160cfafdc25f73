# Bug 69: a refused name found another vehicle

Status: fixed. Found by the review of 7bb62ac.

`van-4275327` and `van-20624869` share a 48-bit hash, so the second is refused. But `query`, `revoke` and `erase` of the refused name then acted on the first vehicle.

A look-up compared only the hash, though the shard had the name.

Shards now give the name that they have, and `Namesake::choose` compares it. Of a vehicle that was never registered, the group has only the hash. A command then checks the local ledger, and refuses unless that ledger or a session id vouches for the vehicle. At first only `erase` refused, so that `query` and `revoke` on another machine still reached it. The API says whether the vehicle is `registered`. `enroll --replace` still goes by the hash if the root key's own ledger lacks an unregistered vehicle, since that vehicle could otherwise never be given a key. `erase` also compares the name that the shard gives last, in case a failover made the look-up fall back on the local files; no test reaches that.

`a_name_is_not_taken_for_another_with_the_same_hash`, `an_unregistered_vehicle_is_not_erased_on_the_word_of_a_hash`, `no_command_reaches_a_vehicle_by_another_name_with_the_same_hash` and `answers/refused_name_finds_another_vehicle.py` show it.
