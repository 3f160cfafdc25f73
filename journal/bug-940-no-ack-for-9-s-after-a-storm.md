# Bug 940: no ack came for 9 s after a storm had calmed

Status: open. Found by storm 605559, at b816d14c.

The storm calmed at 103.85 s, and the first ack came at 112.9 s. One vehicle then finished 15.75 s after the calm, where 15 s are allowed. With a longer limit, the rest of the storm passes.

Server 3 was out of service on an unreadable checkpoint until 110.34 s. Why the other four could not serve without it has not been traced. Any change reshuffles the storms, so no test shows this.
