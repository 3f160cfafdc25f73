# Bug 117: a restore does not read its copies back

Status: open.

If the store garbles a copy that `restore` has it make, the command succeeds, and says to delete the former group's folder. That has the only good copy. The new group finds the damage
only when it reads the object.

`storage::restore::salvage` checks each copy's length alone. A copy also keeps its name, so a request that arrives late can replace one that the new group lists.

To read every copy in the command would pass the whole archive through one machine before the group could start. The next thing to try is to give each copy a name of its own, as uploads
have, and to have the new group's leaders read each inherited object once. `status` would then say when the former folder may go.

`known_issue_117_a_restore_does_not_read_its_copies_back` shows it.
