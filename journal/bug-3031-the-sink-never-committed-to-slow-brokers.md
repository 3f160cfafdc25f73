# Bugs 3031 and 3032: the sink never committed to slow brokers, and retried final refusals

Status: fixed. Found by a review.

A transaction took whatever 500 ms of the feed brought, and was given up unless all of it was delivered in 10 s. With 20 MB waiting and brokers that take 1 MB/s, the sink sent 60 MB and committed none.

| Option | Verdict |
|---|---|
| A limit on a transaction's bytes, in the sink | Any one figure is too large for some brokers and too small for others |
| A queue of 1 MiB in librdkafka, which holds up the feed when it is full | Chosen. A transaction is then half a second of what the brokers take, with that queue and one page of the feed. It sent 20.1 MB and committed all |
| Giving up only after 10 s with no delivery | Chosen too, since one page can take longer than that when lanes share a narrow link |

By arithmetic, that queue limits a lane to about 8 MB/s if the brokers are 100 ms away. `queue.buffering.max.kbytes` in `--properties` raises it.

Only fencing, three errors of authorisation and the client's own settings counted as final. So do a refused transaction time-out, compression, size of message, topic name or topic setting now, and a refused password.
The first three are tested against librdkafka's mock. The others are not, since neither stand-in for Kafka gives them. The cursors' segments are now 50 MiB, the least that Confluent Cloud is said to take.
