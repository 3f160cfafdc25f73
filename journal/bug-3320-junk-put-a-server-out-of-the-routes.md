# Bug 3320: junk put a working server out of the routes

Status: fixed. Found from outside, with a null route in a network namespace. No release had it.

A server listened in both address families, and had vehicles only in IPv4. Two bursts of random bytes came from a null-routed IPv6 address. Its health became `cannot_reply`, which withdraws both families' routes for five minutes.
The sender needed no key, and routes would have taken it to each other server in turn. Operators null-route just such senders.

**Cause.** [Bug 3019's rule](bug-3019-a-server-that-could-not-reply-kept-its-route.md) was that every reply of a family is refused. In an unused family, two replies are all of them.

**Fix.** Only refused acks, mail and welcomes count, since anyone can ask for the other kinds. Refusals to one address do not count once a reply has left in the other family, so one real vehicle there does no harm either.

| Option | Outcome, by argument |
|---|---|
| Only require several addresses | They are easily forged |
| Always require several | A server behind one router has only one |
| Offer again the last reply that did leave | An unused family has none, and one vehicle on the server's own network would hide a lost default route |

**What is left.** A server that sends nothing else for 100 ms still leaves for one such vehicle. Its traffic is then small, and the servers that take it over are busier, so they stay.
Two such addresses of real vehicles, in a family that has no others, look just like a lost route. The threat model says so.

**Tests.** Those in `daemon/src/vehicles`.
