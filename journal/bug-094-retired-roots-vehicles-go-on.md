# Bug 94: `root retire` left a thief's vehicles in service, and did not name them

Status: fixed. Found by the review of 7bb62ac.

A thief with the root key made up one vehicle, and took over another that an enroller had enrolled. Both went on reporting after the whole procedure for a new root, and nothing had named them.

`root retire` looked only at the vehicles in the authority's own list, and did so before the old root had ended.

It now takes enrollers' lists too. Once the old root has ended, it reads the group's list of vehicles, and names each one in service that is in no list or has another key. With `--stolen` it asks, and revokes them.
Without that flag it revokes nothing, since an ordinary rollover that is given no enroller's list must not stop that fleet. Keeping each vehicle's issuer would not have told them apart, as the thief's are the same root's.
The command registers the lists twice and reads every shard's vehicles, so it takes longer. It misses a revocation that the thief has undone, which is bug 131.

`retiring_a_stolen_root_ends_the_vehicles_that_its_thief_made_or_took_over_and_no_others` shows it.
