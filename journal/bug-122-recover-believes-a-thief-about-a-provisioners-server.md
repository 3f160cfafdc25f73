# Bug 122: `recover` believed a thief about a provisioner's server

Status: fixed. Found by review of earlier fixes.

A stolen server's directory put a provisioner's server in another site, and `recover` kept it there. Replicas are spread by site, so three copies could then be in one, or in another region.

The root key's folder has no record of such a server, or one that it copied from a directory. Its answer proves its id and the address of its API, but its site and its other addresses came from a directory.

`recover` now believes only the plan with which a server was added, and that replaces a copied record. Without it, `recover` prints what the directory says, and stops, even with `--yes`.
If the plan is lost, the operator checks that text and gives its hash as `--vouch`, so a thief cannot change it between the two commands. A server that is described wrongly must then be removed.

The cost is that every `recover` of a group with such servers needs `--plan` or `--vouch`.

`recover_does_not_take_a_thiefs_word_for_the_site_of_a_provisioners_server`, in `tests/processes/stale_folders.rs`, shows it.
