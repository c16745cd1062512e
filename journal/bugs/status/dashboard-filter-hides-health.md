# An invalid filter made the dashboard report unknown health

**Found by** a model reviewer of the dashboard, in a browser.

**Symptom.** Typing `server3/1`, which is how the page names a disk, marked the whole page as out of date.

**Cause.** A refused filter counted as a failed update.

**Fix.** The server field accepts `SERVER/DISK`. Any other invalid filter replaces only the list with its error.

**Test.** `tests/integration/operations/test_dashboard.py`: `test_server_filter_takes_a_disk_and_invalid_text_keeps_the_health`.
