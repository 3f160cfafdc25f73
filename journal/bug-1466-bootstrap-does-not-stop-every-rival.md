# Bug 1466: `bootstrap` did not stop every rival

Status: fixed. Found by a tester of bug 1131's fix.

**How it showed.** One group was restored twice. The second's `bootstrap --yes` said that it would stop the first, and both went on acknowledging.

**A rival that had moved its archive** never read the note that was to stop it. `bootstrap` now refuses if the rival has left the store.

**A rival that had replaced its root while its store was away** passed over the note, as it must a thief's. But nothing had told `bootstrap` of the roll.

| Option | Why not |
|---|---|
| Refuse a roll while the store is away | A store must not hold up the cure of a theft |
| Have servers write `root-N` once they can | `bootstrap` can come first, or while they are down |
| Heed the old root until it is retired | Its thief could stop the group until then, and a retirement may not reach the store either |

Now a replaced root's note counts until the next root is *settled* in the store. Each server writes `root-N`, looks for a note, and writes `root-N-settled` only if there is none.
`bootstrap` writes its note before it looks for `root-N`. So either it refuses, or the rival stops.

A thief who deletes both objects gains nothing while a running server has seen them, since that writes them again. `root roll --stolen` settles at once, whatever note there is.

**Cost.** If the store was away for that roll, a note that the thief had left stops the group until it is deleted. Earlier releases settle nothing, so the rule begins with group version 3.

**Tests.** `histories/rival_is_not_stopped.py` with `moved` and `away`. In the simulation, `rivals::a_replaced_roots_note_stops_a_group_...` and `rivals::a_thief_of_a_replaced_root_cannot_stop_...`.
