# Bug 3720: replays take a vehicle's turn

Status: open. It loses nothing, and ends when the overload does. [An independent check](the-check-of-0.4.0.md) found it by reading, and then showed it on real servers.

A server whose vehicles take [turns](sharing-an-overload.md#turns) remembers one mark for each session: when it was served, or when it may come back. A receiver cannot tell that a packet is a replay, so replays move that mark too.
Each replay counts as the vehicle coming back early, and puts its time off again. The vehicle, which has waited as it was told, is then early too.

In `stalls/replays_take_a_vehicles_turn.py`, a van's 12 reports were refused twice in all. With the argument `replayed`, one of its old packets is repeated ten times a second, and its second report was refused six times running before the script gave up.
That script needs a loop whose turns take between 100 and 200 ms, so CI does not run it. The expected failure is the unit test `known_issue_3720_replays_do_not_put_a_vehicles_turn_off`.

The attacker needs one packet of that vehicle's under a live key, and a server that has been overloaded for 1.5 s. Before turns, the vehicle had an even chance at each try.

| Option, by argument | Why not yet |
|---|---|
| Leave the mark alone when a packet is early | The replays then use up the turn as soon as it comes |
| Keep a mark for each session and address | A vehicle would gain a turn with each new port |
| Keep the highest sequence number in the mark, and let older packets neither claim nor move it | It is the most promising. Numbers are 16 bits on the wire, so an old enough replay would pass for the newest and shut the vehicle out. It does nothing against a replay of the very packet that is waiting |
