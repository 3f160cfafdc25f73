# Bug 4205: a stored part was called saved for a standby's equal report

Status: fixed. A tester of the core found it.

A gateway that chooses its numbers stored a part and crashed. Its standby asked for the position, and saved equal bytes there. The first process started again under a later number, repeated its part, and was told `saved`.

The group sees just the same calls from a lone process that restarts, asks, and crashes again before its first part is answered. So no answer suits both, and it now says `doubtful`, which loses nothing.

| Option | Why not, or why |
|---|---|
| Doubt every repeat under a later number | Every crash of a lone gateway would repeat a part |
| A bit in the session, for a writer that took over by asking | The place is lost at the next takeover, and it needs a group version |
| **Note the position that a later number is given, and exempt that number** | Only a run's first part is doubted, and only if a later run repeats it |

A claim leaves no note, or each start of the bridge would fill the table. Instead a number that has claimed its session is doubted for all that came before, as an issued one is. A later number that does not claim notes the last claim's place.

The price: each run that asks leaves a note for each vehicle, of up to 88 bytes, so a shard with over 32,768 of them comes to [doubt every repeat](bug-4204-a-forgotten-note-was-no-doubt.md). A process that asks before it repeats its stored part may be doubted too, since nearby notes merge.

The tests are `gateways/stored_part_is_called_saved_for_a_standbys_report.py`, and the simulation's `gateways::a_later_number_is_doubted_only_for_the_first_part_of_a_run_that_took_over`.
`each_report_is_saved_once_however_often_its_vehicle_is_taken_away_and_given_back` required `saved` for the very calls that lose a report. It now allows `doubtful` there, for a part that was saved, and still checks the count in every round.
