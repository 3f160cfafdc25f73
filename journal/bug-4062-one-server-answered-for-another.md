# Bug 4062: one server answered for another at its old address

Status: fixed. Found by a tester of servers in the field.

A server was down, and another had been given the address that its host name still led to. `erase --now` said that the bytes were gone, `credential revoke` had reached every server, and `status` called it healthy.

The client took any server's certificate, and commands filed each answer under the member that they had dialled. A review saw that the count which confirms a new site's shard could be fooled too, and it could: with six of nine servers running, a shard that needs seven was confirmed.
That count keeps two logs from having one prefix, and so from granting the same nonces. We showed the false count, and did not go on to a second log.

`Group::at` now takes a server's id, and `Client::at_server` requires that server's certificate in the TLS handshake. To check the answer instead would be too late for a command. Each id has its own pool of connections, so none that was opened for "any server" is used. The announcer asks its peers in the same way.

It costs a command one more handshake with each server that it asks both ways.

`access/one_server_is_counted_twice.py` is broken without the fix. `a_client_that_asks_one_server_believes_no_other_at_its_address` holds the client to it.
