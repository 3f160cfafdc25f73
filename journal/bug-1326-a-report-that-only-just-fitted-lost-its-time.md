# Bug 1326: a report that only just fitted its path lost its time

Status: fixed but for a change of route. That is a limit, since [`made_ms` is a bound](made-ms-is-a-bound.md), and is then left out.

A report within 12 bytes of the path's limit went without its age, and without the pointer to a newer urgent report. So did one of any length on its last try after a spell of loss. It was dated at its arrival, and `--newest` gave it.

A 218-byte report leaves no bit free on a path of 256, so the two must travel apart. The vehicle now first sends a *preface*: an empty packet with the ages and pointers of its next 24 reports. Once that is answered, they may go bare.
They count as sent from then on, so a ticket and a sequence number name each exactly. The server that received the preface puts the two together, so nothing changes between servers.

| Other option | Why not |
|---|---|
| Send the full form just before each bare try | It helps only after a spell of loss |
| A preface for each report | Two round trips a report would never clear a backlog on a slow link |
| Keep prefaces in the shard | It would outlive a change of route, but needs a new message and new state |

It costs such a vehicle a round trip for every 24 reports, or for each in Python, and a server up to 65,536 entries. Up to 24 reports still lose their times if the route changes or the server restarts after their preface.

The tests are `so_it_does_on_a_path_that_has_room_only_for_the_reports`, `a_report_keeps_its_time_whenever_a_spell_of_long_packets_being_lost_ends`, `test_its_time_and_the_way_to_the_newest_go_ahead_of_it` and `vehicles/newest_is_old_near_the_paths_limit.py`.

The change of route has `known_issue_1326_a_report_that_only_just_fits_keeps_its_time_if_the_route_changes`, which is expected to fail.
