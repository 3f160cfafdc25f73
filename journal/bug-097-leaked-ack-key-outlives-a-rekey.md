# Bug 97: a leaked ack key outlived a rekey

Status: fixed. Found by the review of 7bb62ac.

With a leaked ack key, a forged ack made a vehicle erase an unsaved report 12 s after a rekey.

One ack key served a whole epoch, and a vehicle hears of a forced rekey only from an ack. Someone on its path could drop those, and so use the key until the period ended, which is up to an hour.
Nothing that servers do can help, since that attacker can drop whatever they send. The vehicle has to end the key by itself.

The packet number now goes into the ack key, so each key serves one packet, and a vehicle ignores an ack that comes over 10 s after its packet was sent. A key that was in use before a rekey has therefore ended
10 s after it. Both sides already derived this key for each packet, and its input is still one block of SHA-256, so it costs no time or bytes.

It changes the protocol, as part of version 4. It also costs availability: a link whose round trip stays above 10 s gets no report acknowledged, though all are kept.
A late ack still ends the longest backoff (see bug 127), so that a device which sleeps between tries reads the next one in time. A leaked ticket secret still gives every key, as the threat model says.

`a_leaked_ack_key_erases_nothing_ten_seconds_after_a_rekey_that_is_kept_from_the_vehicle` shows it.
