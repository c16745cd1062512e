# Duration of the test suite

`./sw test` must finish within 90 minutes on two cores, which is 180 CPU minutes, and compilation takes most of that.
These figures are single cold runs on an oversubscribed 32-core VM, so they overstate the cost on an idle one. The code
grew between the columns.

| CPU minutes | Per file, with a precompiled header for the sanitizers | Unity builds | Also `-O0` for the control plane (kept) |
| --- | --- | --- | --- |
| Product | 30 | 8 | 8 |
| The rest of the release build, and `unit` | 11 | 9 | 9 |
| `integration`, without the daemons | not measured | 8 | 8 |
| `tidy` | 28, without `tests/` and `experiments/` | 12 | 13 |
| `asan` | 28 | 24 | 19 |
| `tsan` | 15, for all components | 6.4 | 5.6 |
| `fuzz` | not measured | 5.2 | 5.6 |

The whole run took 70 CPU minutes, and 14 min 39 s with 24 jobs while the load average was between 35 and 135.

## First attempt: precompiled headers

CPU seconds for one file:

| Compiler and options | `units_test.cc` | `mirror.cc` | `cluster_health.cc` |
| --- | --- | --- | --- |
| GCC `-O2` | 4.5 | 5.7 | 5.5 |
| The same with a larger garbage collector heap | 4.6 | 4.4 | 5.2 |
| That, with a precompiled header (234 MB, 20 s to build) | 2.4 | 3.5 | 2.9 |
| ASan and UBSan: GCC `-O1` | 10.1 | 8.4 | 7.1 |
| ASan and UBSan: Clang `-O1`, precompiled header | 2.3 | 4.5 | 3.6 |
| ASan and UBSan: Clang `-O0`, precompiled header | 0.8 | 1.8 | 1.8 |
| clang-tidy | 4.5 | 5.7 | 6.4 |
| clang-tidy, precompiled header | 6.0 | 8.1 | 9.9 |

Clang with a precompiled header halved the sanitizer builds. The guess that clang-tidy would gain as well was wrong: it
became slower.

## Unity builds

One translation unit per target parses the headers and instantiates their templates once, so it replaced the precompiled
header. It needed four renames, and one file excluded for conflicting macros. The costs: an edit recompiles its whole
library (up to 55 s), and a missing `#include` can go unnoticed.

ASan gained far less than expected, because its time goes into optimizing instrumented code: the controller takes 88 CPU
seconds at `-O1` and 36 at `-O0`. So components whose tests are short use `-O0`. The store's tests run for 80 s even at `-O1`.

`misc-unused-using-decls` ignores included files, so it runs separately on the files that have a using-declaration.

Sharing one build between `asan` and `fuzz` was not tried: it could save at most 4 CPU minutes, and coverage
instrumentation would slow every unit test.

## Integration tests

They mostly wait. Their durations summed to 24 minutes with one worker per pair of cores, and to 26 minutes (with six more
tests) with two workers per pair. All passed in both runs, so a two-core machine uses two workers.

With the clusters on the VM's busy disk, 1 of 259 failed: four hosts ejected a server that had no injected fault. Its disk
had made no progress for over 500 ms, and etcd logged a 301 ms request in the same second. The ejections were right, and the
test's premise of a healthy disk was false. The clusters now live in `/dev/shm`, where five workers used at most 1.5 GiB.

## TSan

TSan runs only the components that have threads. With gRPC calls included, it printed over 500 reports for one test
executable, all from the four tests that call the uninstrumented library. Those suites are excluded, so TSan does not cover
the controller's or the host's RPC handlers.
