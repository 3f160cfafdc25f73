# Bug 4026: a gateway's vehicle raised no alarm

Status: fixed. A tester of the connectors found it, by taking every disk back to a snapshot, and by a restore.

Two acknowledged reports were gone. The bridge's next part said so, and was answered `gap`. Its repeat then ended the session's flag, so a query gave two of four reports with no word. Only a vehicle's own packet could raise an alarm.

A part's position now raises one by the same code, if the session has saved nothing since a possible loss. At any other time a gap may only be a part that was sent too early. Packets and parts now also share the code that saves their reports, and `wrenfield vehicle` shows why a part was refused.

A bridge that had restarted only claimed its sessions, and so told the shard nothing. It now keeps each vehicle's last position in a file, and sends its first part from there if the claim finds less.
The other way was to keep the flag until a gateway had stated a position. After an ordinary power cut, that would flag for good every vehicle whose gateway had only claimed it.

The price is 40 bytes of that file for each part, with no sync. A gateway that keeps no positions raises no alarm, like a vehicle that has lost its outbox.

The tests are `gateways/gateways_lost_reports_lose_their_flag.py`, and the simulation's `gateways::a_part_from_beyond_a_loss_raises_an_alarm_and_no_other_gap_does`.
