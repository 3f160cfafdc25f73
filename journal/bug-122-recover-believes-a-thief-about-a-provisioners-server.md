# Bug 122: `recover` believes a thief about a provisioner's server

Status: open.

A stolen server's directory put a provisioner's server in another site, and `recover` kept it there. Replicas are spread by site, so three copies could then be in one, or in another region.

The root key's folder has no record of such a server. Its answer proves its id and the address of its API, but its site and its other addresses come from a directory. `--plan` is believed first, but nothing requires it.

The next step is to put the site and the addresses in the certificate that the provisioner signs.

`known_issue_122_recover_takes_a_thiefs_word_for_the_site_of_a_provisioners_server`, in `tests/processes/stale_folders.rs`, shows it.
