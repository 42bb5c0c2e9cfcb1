# A skipped test fails in CI, unless no installation could make it run

**Problem (recorded-30).** Without Chromium, every test of the dashboard was skipped, and CI passed. Only the C client's tests had a rule of their own.

**Decision.** One hook in tests/conftest.py turns a skip into a failure if `CI` is set. Failing on every skip was rejected, because these depend on the machine or on another suite:

| Reason | Why `.ci/run` cannot provide it |
|---|---|
| No IPv6 address, no mount namespaces, no birth times | The kernel, the container or the file system decides |
| A CPU flag | The test forces one variant of the native cipher |
| An earlier commit | A checkout may be shallow, and CI has no remote |
| etcd 3.5 | The same test runs in `make maintained-etcd-test` |

On the development machine, only the last one occurs, twice.
