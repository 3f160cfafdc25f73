# Bug 89: `remove --now 7` removed the server that a thief had named "7"

Status: fixed. Found by the review of 7bb62ac.

A thief gave honest server 2 the name "7" in the directory. `remove --now 7` removed server 2, and the thief was given the new secret.

Commands took the first member whose id or name matched, and took names, sites and addresses from a directory that any server can write.

A number is now only ever an id, and a name that several servers have is refused. `remove --now` takes names, sites and addresses from the authority's plan or the founding file, as does
the name that the router is told to drop. It does not believe the stolen server's certificate, at whatever address. The cost is that a server which those files do not know
must be given by its id, and that `--site` is refused with `--now` while there is one. Bug 130 was a way round this.

`a_stolen_server_is_removed_by_its_id_or_its_name_whatever_its_thief_has_named_the_others` shows it.
