# Bug 417: clients tried only one address of a name

Status: fixed.

`send` and the example vehicles took a name's first address. The API's client moved on from one that refused, but a silent one took every call's whole timeout.

A vehicle now moves to the next address when one leaves it unanswered for a second. The wait doubles at each move, up to 16 s, so that a slow link settles. It sends no extra datagram, since the link is paid for.

The API's client asks each address for its health, in quick succession, and stays with the first that answers. Racing the call itself could carry out a command twice.
A short timeout for connecting would fail on a busy server that has only one address.

The test is `hosts/first_address_is_dead.py`. The C example follows the same rule, and is not in that test. The libraries for S3 and Kafka choose addresses for themselves.
