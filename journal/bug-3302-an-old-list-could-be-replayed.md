# Bug 3302: anyone on the path could give a vehicle an old list of addresses

Status: fixed before any release. Found by reading.

The fetch is unsealed, and a list never expires. So whoever saw a request could answer it with any list later than the vehicle's own, and its retries then went to addresses that had been given up.

The welcome is sealed, and names a serial. A reply with a lower one is now passed over, so this takes a stolen server. A server that is behind costs one of the four requests.
A date of expiry would stop that server too, but vehicles have no clock, and the offline root would have to sign on a schedule.

The test is `someone_on_the_path_cannot_pass_an_old_list_off_as_the_one_that_a_welcome_named`.
