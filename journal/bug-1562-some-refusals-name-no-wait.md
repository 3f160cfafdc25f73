# Bug 1562: some refusals name no wait

Status: fixed. Found by a review of tests that had been eased. It lost nothing.

The audit's judge asked that every refusal in an overload name a wait, of at most 3 s. [Bulk on credit](bulk-on-credit.md) broke both halves on purpose, and the judge was eased.

**The cause.** A packet that has waited already, or is behind one that was refused, takes no place in the virtual queue. So it was told to wait for 0 ms, and only its vehicle's own backoff kept it away.

**The fix.** `Verdict::overloaded` makes every such refusal, and now names at least 100 ms. That is under the library's own first backoff of 125 ms. The audit's judge again excuses no refusal that lacks a time.
With this and the fixes of bugs 731 and 1962, 128 simulated surges cleared in 15.3 s on average, against 16.8, and none missed a bound, against three.

**A wait may still grow to 40 s,** as 0.2.0's changelog says. We left that, by argument alone: with any fixed limit, a large enough fleet's retries fill the loop, as in [bug 1281](bug-1281-a-stall-of-every-server-lingers.md).

`every_refusal_in_an_overload_asks_for_a_wait_of_at_most_3_s`, in `simulation/tests/overload.rs`, was the expected failure, and passes with both of its first limits.
