# Bug 27: a server joined a site of another region

Status: fixed. Found by the review of 7bb62ac.

After an interrupted `add`, two folders had given one number to different sites. An American server joined the European one, and stored its reports.

The group ignored a site's description if its number was in use, and the folder never compared the two.

The group now refuses such a server. `add` compares first, names both sides, and changes nothing. `add --reconcile` takes the group's word, and gives the folder's site the next number.
The cost is that `add` and `credential issue server` stop while a thief's false address is in the directory, until `recover` is run.

`a_number_that_two_folders_have_given_out_stops_add_until_it_is_reconciled` shows it.
