# Bug 130: the plan took a thief's names for servers

Status: fixed. Found by review of earlier fixes.

`remove --now` believes the names in the authority's plan (bug 89). But `add` and `credential issue server` copy into that plan the servers that others have added, with the directory's names and sites.
A copied server could also shift the names of those after it in its site. Either way a thief could still have the wrong server removed.

A server that was described in the plan now keeps its name, whatever the directory says. `remove --now` believes only those, so one that was copied must be given by its id.

The tests are `no_directory_renames_a_server_that_was_described_here` and `a_name_that_the_plan_has_copied_from_the_group_removes_no_stolen_server`.
