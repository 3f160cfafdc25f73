# Bug 1104: a server that had missed a replacement called the new key revoked

Status: fixed. Found by a tester of readers' clients.

One server of five was cut off during `credential issue --replace`. It gave the new key 403, so `query`, `feed` and the sink exited, though four servers would have served them.

The server refused every key but the listed one. A key whose serial is later than the record's now gets 503, and is still not let in. So does one that was replaced offline and never published, and the message says to publish it.

`a_server_that_has_missed_a_replacement_does_not_call_the_new_key_revoked` shows it.
