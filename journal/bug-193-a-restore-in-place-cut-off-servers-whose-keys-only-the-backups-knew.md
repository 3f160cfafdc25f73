# Bug 193: a restore in place cut off servers whose new keys only the backups knew of

Status: fixed.

Found by a tester of the root key's commands.

Three servers were given new keys after the disks and the authority's folder were copied, and the machines then went back whole. `restore --in-place` cut those three off, and waited for ever for the control group.
It cut itself off in the same way if its own key had been replaced. No data was lost.

It checked the servers' keys against the folder's and the copies' records, but it published the backups' too.

It now adds the backups' records to the folder, and checks again, before it changes the group. Since the folder keeps them, a key that is then issued from it outranks them, so both ways on that the refusal names work.
It also refuses if those records end its own key.

`commands/in_place_cuts_off_replaced_keys.py` shows it, and takes each way on.
