# Bug 704: the judge of purges missed a holder that leaves and returns

Status: fixed, in the simulation's judge. Found by a sweep of new storms: seed 400386, which replays at commit 0ca9cfe3.

1. Server 6 holds shard 1000010005 when the purge begins. It goes out of service, and the shard leaves it.
2. All five holders say that they are clean, and the shard answers that it is done.
3. The shard returns to server 6, which still has its old pieces.
4. Under a second later the parent shard finishes, and with it the request.

The judge searched the servers that were holders both at the start and at the end, as if they had been so throughout.

## Why the product stays as it is

The server that takes the request could ask again if its directory showed a new holder. That would only narrow the gap: its directory may be behind, and a shard may return while the answer is on its way to the caller.
To close the gap, no shard could move to a server until that was clean, so repair would wait for a wipe.

Nor would the caller gain. The same bytes are on the same disk whether the shard returns just before the answer or just after, and the API says that a purge "does not speak for servers that a shard has left".
`erase --now` covers those: it asks each former holder, purges again, and succeeds only if no placement has changed meanwhile.

## The new judge

It follows every directory while a purge is under way. The answer is held to the servers that stayed throughout. If one left and has returned, the operator purges again, as `erase --now` does, and that answer is held to the returned server too.
Like that command, it counts only a purge that began once every server had heard of the return.
So every server that the old judge searched is still searched when a purge is said to be done, unless the shard leaves it again. As before, every member must be clean within 60 s of a storm's end.

The test is `a_holder_that_was_away_for_a_purge_and_returns_is_clean_once_the_next_is_done`. It fails under the old judge, and shows that the returned server does delete.
