# A third of the full size, on separate machines

## The questions

One machine can drive neither a million reports a second nor hosts that take cores from single servers.

1. Do quick elections and vehicles' other paths stay stable on such hosts, and what does a failure then cost, with routes that take 10 s?
2. At what rate do ten servers of four cores give way, with 16.7 million vehicles and 50,000 queries a second, and what are their cores doing then?
