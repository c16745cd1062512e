# A running daemon loaded a certificate that its peers refuse

**Found by** an independent model tester of the daemons' inputs, with a 1024-bit RSA key.

**Symptom.** After such a renewal, the node could open no new connection, and counted as down. The same happened with a SHA-1 signature, an expired certificate, one of another node or CA, and one without the TLS usages.

**Cause.** A start verified the credentials, but a reload only parsed them. gRPC, the data connections, the signer of grants and the expiry metric each read the files on their own.

**Fix.** A reload passes the check of a start, which now also covers the system's security level and the usages. All four readers use the verified copy. The metric therefore keeps showing the expiry of the certificate in use.

**Test.** `tests/integration/security/test_certificates.py`. All six variants fail without the fix.
