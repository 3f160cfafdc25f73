# A handshake's floor

**Problem.** A handshake cost a server about 160 µs, and every reboot needs one. The wire protocol may not change, and we write no cryptography of our own.

**The floor is four X25519, one key pair and one Ed25519 signature,** which is what Noise IK with a certificate asks of a responder. We were 8 or 9% above it, and are now 5 to 10% above. A vehicle that this server has seen before also skips the signature.

`cargo run --release --example handshake_cost` gave these medians of 2,000, in µs, on a shared AMD EPYC. Compare within a column, since the machine's speed varied.

| | Before | Before, again | After | After, again |
|---|---|---|---|---|
| X25519 | 25.4 | 27.9 | 18.9 | 25.1 |
| A key pair | 7.5 | 8.0 | 5.5 | 7.5 |
| The signature | 37.8 | 40.3 | 28.2 | 38.3 |
| Their sum, the floor | 146.9 | 159.9 | 109.3 | 146.2 |
| A vehicle's first hello | 160.1 | 172.8 | 120.5 | 154.0 |
| A later one | 159.8 | 172.8 | **86.4** | **114.7** |

The third column is 10% above its floor, and the fourth 5%. So the first change below shows in only one of the two runs.

| Change | Gain by itself | Cost |
|---|---|---|
| The server's own key pair is made once, and not for each hello | One key pair: 7.5 µs | None |
| A server remembers the certificates that it has verified, by a digest with their signer's key | The signature: 34 and 39 µs | Up to 18 MB. It is empty after a restart, and of no use for a vehicle whose route has moved |

Whether the signer is still trusted is asked each time, and only the shard says whether a vehicle is revoked, so neither is remembered.

By arithmetic, ten million reboots in a minute on 29 servers are 5,750 a second each, or 0.66 of a core at 115 µs, where 160 took 0.92. We did not run that.

## What lost

| Option | Measured | Why not |
|---|---|---|
| `curve25519-dalek`, as a plain build has it | 54 µs for X25519, and 32 for the signature | Slower, or too little faster for a second library |
| The same, built for AVX-512 IFMA, multiplying on the Edwards curve | 15 µs a multiplication, 6.5 to convert each of two points, and 3.1 to convert each result. The signature takes 18 | About 110 µs for a first hello, by that sum and a key pair of 7.5. The binary would not start on other processors, and the conversions, with their points on the twist, would be our own X25519 |
| Remember the agreement of the two static keys, as WireGuard does | It would save one X25519 | A secret for each vehicle in memory, and a hello's timing would tell anyone whether a given key has been here |
| Use one ephemeral key for several welcomes | It would save one key pair | A replayed hello would then repeat a key and nonce |
| Resume from the old ticket | It would save nearly all | It changes the protocol, and a rebooted vehicle has no ticket |
