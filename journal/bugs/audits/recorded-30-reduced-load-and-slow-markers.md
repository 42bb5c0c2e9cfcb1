# recorded-30: The audit's load was lowered, and tests left the default suite

Found by the project's earlier work. 8aca52f lowered the `learning` audit's `time_scale` from 15 to 10, because the learner could not keep up.
4f2e321 marked the tests of interval coverage and of independence from the worker count as `slow`.

**Measured.** Both tests pass. The first took 23 s on a loaded machine. They remain `slow`, and CI runs them in `make unit-test`.

**Status.** [The audit of 0.8.0](../../decisions/release-audit-0.8.0.md) ran `murrow.toml` under 20% `mixed` at the original `time_scale=15`, on separate machines.
365 of 374 rounds committed, 0.9% of honest submissions were refused, and no promise was violated. The fleets of `year.toml` ran at 10.

The following were not examined: `make test` runs 200 of
2,000 model schedules and omits the test of a 0.4.0 job update, CI skips `campaign-test` below 8 cores, and some tests skip without Chromium, IPv6,
mount namespaces or the C toolchain.
