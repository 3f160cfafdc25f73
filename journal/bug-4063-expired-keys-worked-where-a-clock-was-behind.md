# Bug 4063: expired keys worked at a server whose clock was behind

Status: fixed. Found by a tester of the operator's tools.

With one server's clock an hour behind, an expired scraper read its metrics, and an expired admin had it wipe its log and write to the store.

The group's date was compared only for calls that the loop passes on to the group. `Access::check`, which every call passes, now goes by the later of the two clocks, and the separate comparison is gone.

A server learns the date a little after it starts, so a key that can expire is answered 503 until then, or for 3 s. After that, a server that cannot reach the control group goes by its own clock, as it must.

`no_route_is_open_to_any_role_however_its_key_has_ended` and `a_server_that_has_just_started_does_only_what_a_recovery_needs` show it.
