# Two equally starved servers had their replicas ejected

**Found by** runs on machines that were short of CPU time, and reduced to a script by an independent model tester of waits.

**Symptom.** Each of two servers shared one CPU with 24 busy loops. Hosts ejected 49 replicas, on both servers.

**Cause.** A volume knew only the lag that its own replies had stated. A rarely used one timed out, dropped its connections, and ejected during the handshake. The silence was also capped at 5 s, although the survivor itself lagged by 3 s.

**Fix.** `LaggingServers` shares each stated lag among the host's volumes, which left 7 ejections. A survivor that lags by over 500 ms is not healthy, so eight times its excess now postpones the ejection. That rule needs no second volume on the server. The script then ejected nothing. Guests still wait about 19 s in it, since it offers more than the servers can serve.

**Remaining ejections.** Two of six later runs of the script ejected 26 and 39 replicas, after 2.4 to 3.5 s without progress. It then passed 18 runs, so `SIGSTOP` replaced the busy loops: each server ran for 5 to 10 ms and stopped for 100 to 700 ms. Five of five such runs ejected 6 to 22 replicas, the first with those times.

The traces showed a survivor that stated a lag of 340 to 780 ms while its own replies took seconds. A server measures only the threads that have run, forgets a sample after 1 s, and limits its growth to four times, so that one pause is no lag. The survivor therefore looked healthy. The host now corrects a stated lag with the round trips of its polls, if they exceed 1 s. Polls need no disk, so a freeze or a backlog does not count.

Four of six runs then ejected nothing. The others ejected 4 and 1 replicas beside a survivor that really lagged by under 500 ms at that time, where the 2 s bound demands it. Using the survivor's highest lag of the last seconds would spare some of those. It was dropped, since guests would wait beside a healthy replica.

A test of that cost found another fault. Once the stopped server's connection had timed out, a blocked volume no longer polled the survivor, and kept using the lag of its last reply. It now polls until the lag ends (`LaggingServerTest.RecoveredSurvivorExcusesNoStoppedServer`).

**Cost.** After a poll of over 1 s, a survivor that keeps lagging by 80 ms or more counts as unhealthy for up to twice that round trip. Beside such a survivor, a server that has really stopped is ejected later: after 13.7 s at a lag of 2 s.

**Test.** `test_equally_starved_servers_eject_nothing` in tests/integration/overload/test_overloaded_servers.py, `LaggingServerTest.SuddenStarvationOfBothServersEjectsNothing`, and `EjectionRulesTest.SurvivorThatLagsBySecondsIsNoBetterThanASilenceOfSeconds`.
