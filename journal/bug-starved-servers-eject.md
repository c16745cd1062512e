# Two equally starved servers had their replicas ejected

**Found by** runs on machines that were short of CPU time, and reduced to a script by an independent model tester of waits.

**Symptom.** Each of two servers shared one CPU with 24 busy loops. Hosts ejected 49 replicas, on both servers.

**Cause.** A volume knew only the lag that its own replies had stated. A rarely used one timed out, dropped its connections, and ejected during the handshake. The silence was also capped at 5 s, although the survivor itself lagged by 3 s.

**Fix.** `LaggingServers` shares each stated lag among the host's volumes, which left 7 ejections. A survivor that lags by over 500 ms is not healthy, so eight times its excess now postpones the ejection. That rule needs no second volume on the server. The script then ejected nothing. Guests still wait about 19 s in it, since it offers more than the servers can serve.

**Cost.** Beside such a survivor, a server that has really stopped is ejected later: after 13.7 s at a lag of 2 s.

**Test.** `test_equally_starved_servers_eject_nothing` in tests/integration/cases/test_overloaded_servers.py, and `EjectionRulesTest.SurvivorThatLagsBySecondsIsNoBetterThanASilenceOfSeconds`.
