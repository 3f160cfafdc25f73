# Bug 1123: a restore gives a provisioner's server no addresses

Status: open. Found by a tester of upgrades.

A provisioner adds a server, and `init --update` later copies it into the authority's plan. `restore` without `--plan` exits 0, but that server's `server.toml` listens on `0.0.0.0:0`, so `bootstrap` waits for it.
Nothing is lost, but the note that stops the old group has been written.

By reading, `elsewhere` in `authority/src/catch_up.rs` lists the server with no addresses, and the restore never asks `is_first_hand`. It could refuse such a plan, and servers could refuse port 0. No fix has been tried.

The open case is `testing/reproductions/sources/provisioners_server_gets_no_addresses.py`.
