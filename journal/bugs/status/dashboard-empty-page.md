# A shrinking list left the dashboard on an empty page

**Found by** a model reviewer of the dashboard, in a browser.

**Symptom.** Page 2 of the volumes that are not healthy said "None" while 48 remained.

**Cause.** The offset stayed beyond the end of the list.

**Fix.** The page moves to the last page that has volumes.

**Test.** `tests/integration/operations/test_dashboard.py`: `test_idle_volumes_of_a_dead_server_are_listed_until_the_page_empties`.
