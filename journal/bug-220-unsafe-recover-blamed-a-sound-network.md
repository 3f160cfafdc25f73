# Bug 220: `unsafe-recover` blamed a network that was sound

Status: fixed. Found by the matrix of commands and folders, in one run of four.

Run just after three of the control group's servers had been killed, the command refused: "server 7 has another directory than its peers; mend the network". It had changed nothing.

By reading, the control group's last directory was still spreading, and the command asked each server only once. It now gives them 10 s to agree before it plans anything.

`after_an_unsafe_recovery`, in `cli/tests/processes/folder_matrix.rs`, showed it. It meets that moment only now and then, so it is no sure test of this fix.
`commands/unsafe_recovery_while_a_directory_spreads.py` is: a proxy has one server give the earlier version the first two times that it is asked. It failed with the fix taken out.
