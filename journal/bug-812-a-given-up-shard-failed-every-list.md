# Bug 812: a shard that was given up made every list of vehicles fail for good

Status: fixed. What is still refused cannot be answered rightly, and is among [the limits](../docs/limits.md#a-shard-that-has-been-given-up). Found by a review of the limits in the guides.

`vehicles` listed the other shards and exited 1, and the API's stream broke off. Nothing that an operator did could end that.

To list what the shard's backup has, and succeed, would leave out without a word the vehicles that were registered later. So the plain list still fails, and now says what to do.
`vehicles --without-given-up`, or `without_given_up=true` in the API, lists the rest of the fleet and succeeds.

Three refusals stay. Whatever happened after the shard's last backup was only on its five disks, so all that is left is the same in each pair of histories below:

| Request | It would be right if | It would be wrong if, after the backup |
|---|---|---|
| Say that a name is unknown | Nobody had that name | It was registered, and had reports acknowledged |
| Call the plain list complete | The backup has every vehicle | Another was registered |
| Take one of its vehicles again | Nothing has changed | It was revoked, or had reports acknowledged whose numbers would be given out again |

Only the operator can accept those losses. `--without-given-up` does so for lists, and enrolling again does so for vehicles. `enroll` puts every new vehicle in a sound shard.

`commands/given_up_shard_leaves_loose_ends.py` shows it. With `list` it is expected to fail.
