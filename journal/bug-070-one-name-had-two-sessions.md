# Bug 70: one name had two sessions

Status: fixed. Found by the review of 7bb62ac.

A repeated CSV row, a stolen enroller or an old copy of the authority's folder gave a name a second session under another prefix. A query answered from whichever shard replied first, and `enroll --replace` could leave the old key working.

Only the command checked that a name was free, and not for a CSV file. Each prefix has its own logs, so no shard could see a namesake.

A registration now reserves its sessions at their own leaders, checks every other prefix, and commits only if the reservation has held (`server/src/requests/registration.rs`). A check cancels any reservation that it meets, so of two that race at most one commits. Reservations are in a leader's memory, so one that is abandoned leaves nothing. A table of all names in one log was the other option. It would have put every enrolment through one shard, and a restore could have parted it from the sessions.

A vehicle that the root key has enrolled may still connect unregistered. So a look-up asks every prefix, and fails with both sessions if it finds two. `revoke SESSION` and `register --over-revoked` settle it.

A new registration costs three rounds of calls and an entry under every prefix, and fails while a shard that it needs is down. While one is down, a look-up takes up to 1.3 s longer, and finds only vehicles that are registered and not revoked. A command falls back on the local files then, and says so. Frames are of version 18, and entries of version 9.

`of_enrollers_that_race_for_a_name_only_one_gets_it_whatever_leader_fails_meanwhile`, `a_name_with_two_sessions_is_refused_by_every_command_until_the_operator_settles_it` and the three scripts in `answers/` show it.
