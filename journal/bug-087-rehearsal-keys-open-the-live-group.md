# Bug 87: the keys of a rehearsed restore opened the running group

Status: fixed. Found by the review of 7bb62ac.

The key of any spare machine of a rehearsal got the running group's secret and seeds from its peer port, and no command could end that key.

A restored group has the same root as the old one, and a certificate named only its root. Servers also let in any id that they had not heard of, and answered it as a member.
For the same reasons, an admin that was issued in a rehearsal was an admin of the running group, and commands believed a spare machine that posed as a server.

A certificate now names its group. A provisioner's servers are of the provisioner's group, whatever it writes. The peer port takes only its own group's certificates. The API also takes
a key that its own list records, which is how a restored group takes over the old one's credentials. A client believes the servers of one group. Apart from that, a server that is not
listed gets no file, no status and no answer. Its directory is heard only if it comes with the latest secret, which is how a server that is behind still learns of a new member.

It costs some steps after a real restore. Provisioners must be issued again, and credentials that `wrenfield` uses need the new group's `group.id`. Earlier certificates are refused.
Vehicles still trust a rehearsal's handshake key, as they must any restored group's, so the guide now says to run `rekey --fresh` afterwards. That is bug 129.

The tests are `a_server_of_another_group_with_the_same_root_is_not_heard`, `a_restored_group_takes_over_the_old_ones_credentials_and_gives_it_none`, `a_server_that_is_not_listed_gets_no_file`,
`a_server_that_has_a_certificate_but_was_never_added_learns_nothing` and `a_group_is_restored_from_a_folder_while_the_old_one_runs`.
