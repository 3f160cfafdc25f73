# Bug 704: the judge of purges misses a holder that leaves and returns

Status: open. Found by a sweep of new storms: seed 400386, which replays at commit 0ca9cfe3.

This is a fault of the simulation's judge. It says that server 6 has an erased report after the purge was said to be done. The server does have it, but the purge did not speak for that server.

1. Server 6 holds shard 1000010005 when the purge begins. It goes out of service, and the shard leaves it.
2. All five holders say that they are clean, and the shard answers that it is done.
3. The shard returns to server 6, which still has its old pieces. From then on the leader's `has_purged` is false again.
4. Under a second later the parent shard finishes, and with it the request.

`on_purged` searches the servers that are holders both at the start and at the end, as if they had been so throughout. The API says that a purge "does not speak for servers that a shard has left".
`erase --now` covers them: it asks each former holder, purges again, and succeeds only if no placement has changed meanwhile (`purging.rs`). So it would have waited for server 6.
That is from reading the code, since storms do not run the command. A program that calls the API itself must take the same steps.

No fix has been written or tested. The judge should drop a server from `Erased::purging` when the shard leaves it. The storm ends at this assertion, so we have not seen server 6 delete the pieces.
