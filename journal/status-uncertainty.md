# Status while a controller's knowledge is old

**Problem.** A node counts as up while any controller's presence key names it. The keys of a killed controller last until its 10 s lease expires, and a resumed controller extends its nodes'
timeouts by the pause. Both are deliberate, since a controller's failure must mark no node as down. But status then said ok for 11 s and for 5 s beside two stopped servers.

| Option | Against |
| --- | --- |
| A shorter lease | A controller's restart would mark its nodes as down, and start rebuilds. |
| `status` calls every node | 4,300 calls for each status and each refresh of the page. |
| Each controller rewrites its record every second | An idle cluster would write to etcd for ever. |
| **Ask etcd for the age of each other controller's lease** | One call per controller and status. |

A node is unconfirmed unless it has sent a heartbeat to this controller since its last pause, or to another whose lease is at most 3 s old and that has no such nodes itself.
That is within the 4 s after which a silent node counts as down anyway. Only status uses this; no repair depends on it.

**The page after a restart.** It turned "unknown" again for 6 s. The first response had waited 3.5 s for heartbeats, and the cache keeps a response for three times its build time. That wait is now outside the build.
