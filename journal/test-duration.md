# Duration of the test suite

`./sw test` must finish within 90 minutes on two cores, which is 180 CPU minutes, and compilation takes most of that.
These figures are single cold runs on an oversubscribed 32-core VM, so they overstate the cost on an idle one.

| Step | CPU minutes |
| --- | --- |
| Product, GCC | 30 |
| The rest of the release build, and its unit tests | 11 |
| clang-tidy on `src/` and `bench/` | 28 |
| All unit tests with ASan and UBSan, Clang with a precompiled header | 25, and 3 to run |
| All unit tests with TSan, likewise | 15 |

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

Clang with a precompiled header halves the sanitizer builds. `-O0` would halve them again, but the store's tests
already run for over two minutes at `-O1`. The release build has no precompiled header, so that it detects a missing
`#include`. The guess that clang-tidy would gain as well was wrong: it became slower.

clang-tidy skips `tests/`, and TSan runs only the components that have threads. With gRPC calls included, TSan printed
over 500 reports for one test executable, all from the four tests that call the uninstrumented library. Those suites are
excluded, so TSan does not cover the controller's or the host's RPC handlers.
