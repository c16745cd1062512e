# A credentials file with a byte order mark was misread

**Found by** an independent model tester.

**Symptom.** The dashboard refused the right user and password.

**Cause and fix.** The mark became part of the user's name. It is now removed.

**Test.** `DashboardTest.CredentialsFileMayHaveAByteOrderMark`.
