# Bug 381: the documented anycast set-up was deaf

Status: fixed.

The script that wrote plans bound the vehicles' socket to each server's own address. Nothing answered at the anycast one, while `health` and `status` said healthy. The script also turned CRLF into invalid TOML, and refused a byte order mark.

`init` now reads the list itself. A server with anycast addresses binds to every address, in both families, and `health` passes only if it answers at each. A list with no `anycast` line binds to every address too.

The tests are `testing/anycast`, and `anycast_files.rs` among the tests of processes.
