# The target on separate machines

## The question

One 32-core machine carries a third of the target in calm, and is full in its backlog, so it cannot say whether a server or the machine is the limit.
Do 30 servers of four cores each carry `workloads/target.toml`, with real delays between them? If not, what gives way first: in calm, in the backlog, and when a neighbour's vehicles arrive?
And does today's code still work as 480 servers?
