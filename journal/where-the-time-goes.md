# Where the time goes at full size

## The question

The target is now 50 million vehicles and 3 million reports a second on 30 servers of four cores. One machine cannot even drive a third of that.
Does release 0.3.0 carry it? Where does a report's wait go, in calm and in a failure, and which servers are last, and why?
A sixth of the size, on 13 machines, comes first, to learn how long the set-up takes and whether a driver keeps up.
