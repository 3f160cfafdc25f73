# Bug 812: a shard that was given up made every list of vehicles fail for good

Status: fixed for lists. Found by a review of the limits in the guides.

`vehicles` listed the other shards and exited 1, and the API's stream broke off. Nothing that an operator did could end that.

To list what the shard's backup has, and succeed, would leave out without a word the vehicles that were registered later. So the plain list still fails, and now says what to do.
`vehicles --without-given-up`, or `without_given_up=true` in the API, lists the rest of the fleet and succeeds.

The shard still takes no vehicle, and a look-up of a name that no shard knows is still refused, since that shard may have had it.

`commands/given_up_shard_leaves_loose_ends.py` shows it.
