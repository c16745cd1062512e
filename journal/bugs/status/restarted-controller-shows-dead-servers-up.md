# A restarted controller showed silent servers as up

**Found by** a model reviewer of the dashboard, in a browser.

**Symptom.** For some seconds after the start, the page and `status` presented servers that had stopped meanwhile as up.

**Cause.** The presence keys of the controller's previous process stay until its lease expires.

**Fix.** A node with only such a key is unknown, like one without a key: queries wait for its heartbeat, or until the startup delay for presence ends and the key is deleted. Deleting the keys at once would make the other controllers report running nodes as down.

**Test.** `tests/integration/operations/test_dashboard.py`: `test_restarted_controller_never_shows_a_silent_server_as_up`.
