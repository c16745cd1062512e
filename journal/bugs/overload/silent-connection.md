# One silent connection to the healthy replica blocked the ejection of a frozen one

**Found by** an independent model tester of the core.

**Symptom.** The packets of the host's control connection to one server were dropped, and the other server froze. A write waited for as long as the guest kept reading. With the stream connection dropped instead, requests waited 15 s.

**Cause.** Each reply on the stream restarted the timeout of the poll, so the connection that carried the ejection's record was never replaced. Likewise, answered polls hid a silent stream, and for ever if only a resync waited for it.

**Fix.** One server thread answers the pings of both connections from memory. `SilentConnectionDetector` therefore calls a connection broken once the other has answered a ping that was sent 650 ms after its own, and the host opens a new stream. A plain timeout was rejected: one that fits into 2 s would also fire on a paused or congested server. Replacing only the control connection was rejected too, since a record of the old one could then arrive after a newer record.

**Cost.** One more ping per second on a stream that is silent. A stream that takes seconds for one frame beside a fast control connection is replaced a few times, until the doubling timeout fits.

**Test.** tests/integration/overload/test_silent_connection.py and tests/unit/mirror/silent_connection_test.cc.

**In an attach** (simulator seed 2228). On a congested network the control connection had owed a poll's reply since before the attach record was sent. The link replaced it 500 ms after the record,
the new handshake was slow too, and the attach ejected a healthy replica. The record of an attach now gets the whole timeout. A first attempt never replaced the control connection in an attach;
`AttachTimeoutTest.IdleAttachWaitsForAReconnection` refuted that, since the record travels on it. Heavier loss can still eject, as the known issues say.
