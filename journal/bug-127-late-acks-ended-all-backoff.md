# Bug 127: acks that came too late kept a vehicle from backing off

Status: fixed. Found by review of earlier fixes.

On a link with a round trip of 12 s, a vehicle sent 1,648 packets in 320 s, where silence would have drawn at most 51. If the delay is a queue on a narrow link, those retries are what keeps it full.

The fix of bug 97 ignores an ack that comes over 10 s after its packet, but let each such ack end the backoff. That was meant for a device that sleeps through a long wait.

Such an ack now ends only the waits that follow ten minutes of silence, since no other is longer than 8 s. Otherwise it counts as silence.

A link whose round trip stays above 10 s still gets no report acknowledged. That cannot be mended without undoing bug 97: an honest ack that late is just like one forged with a key from before a hidden rekey,
and old keys are promised to end within 10 s. A handshake does not help, since only an ack can give an opening position.

`acks_that_come_too_late_draw_no_more_retries_than_silence_does` shows it.
