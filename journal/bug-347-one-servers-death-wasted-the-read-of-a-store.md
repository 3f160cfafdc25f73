# Bug 347: one server's death wasted the read of a whole store

Status: fixed. Found by a tester of the fix of bug 335.

Server 1 died while `archive set` was reading every object of a new store. The command failed at the end, and blamed the store.

It chose the server that marks the store before the read, and asked no other. If that one fails, it now chooses again.

`archive/first_server_dies_while_a_store_is_read.py` is broken without the fix.
