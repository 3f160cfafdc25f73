# Attacking the design

The protocol and the code that faces the network were read as an attacker would read them. Each suspected hole was then
tried against real processes, before any fix. Four were real. What is left is in [the threat model](../docs/threat-model.md).

## A cookie was all that a flood needed

Cookies stop forged sources, but one attacker at its own address could fetch a cookie and fill all 2,048 places in the
handshake queue. A genuine hello then got in only by luck.

Under load each proven source, an IPv4 address or an IPv6 /48, now holds at most 8 places. Only hellos with a cookie count
against it, or a forger could use up its victim's share. WireGuard uses a token bucket for each address; that was only
reasoned about. Counting places needs no clock, follows the workers' real speed, and its table is no larger than the queue.

From `floods.rs`, on one server of six, in a debug build on a busy machine. One run each. Memory is the server's anonymous
RSS when calm, half way and at the end. The wait is a new vehicle's, from its first hello to its first report's ack.

| Flood | Amount | Memory, MiB | Wait: median, worst |
|---|---|---|---|
| Strangers' and replayed hellos with a valid cookie, before | 345,000 in 9.1 s | 2.0, 3.8, 3.8 | 211 ms, 4 s |
| The same, after | 203,000 in 5.7 s | 2.0, 3.4, 3.4 | 39 ms, 75 ms |
| Junk, forged packets and strangers' hellos, from 65,536 forged addresses | 204,000 in 6.3 s | 2.0, 2.3, 2.5 | 37 ms, 99 ms |
| TLS handshakes left half done, at the peer and API ports | 6,200 in 5.8 s | 2.0, 11.5, 11.6 | 30 ms, 75 ms |

## A vehicle can choose its packet's tag

The receiver took any authentic packet with a known tag for a copy, and gave it the original's answer. But an AES-GCM-SIV tag
is no hash: with the key, finding a text for a given tag is linear algebra. A vehicle sent 141 bytes that asked for a grant and
74 with the same tag, and got 282 back. With a forged source that is a small reflector. By the same means it could shadow
another vehicle's packet that it had overheard, which was not tried.

A copy must now also agree in its session and in asking for a grant. Anything else goes to its shard like a new packet.

## Two parties could not hear of a removal

A removal spreads through the directory, which left out two who matter most after a theft.

- **A server on an empty disk** starts from the founding file, in which nobody is removed. It let the removed certificate in
  and sent it frames. By the code, it would then adopt any directory with a higher version, seeds included, and spread it.
- **An operator's command** believed any server certificate, so it talked to the removed server. The body of `rekey --fresh`
  is the next handshake seed, which with the stolen group secret is the next handshake key.

Both now read `revoked.txt` from their credentials folder, and `remove` writes it. It also gives a way to revoke a reader or an
admin, which there had not been. Putting removals into the founding file was rejected by reasoning alone: a shard does not wait
for a removed server, so wiped founders that knew of removals but not of later moves might found their shard a second time.
