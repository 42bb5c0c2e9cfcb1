# One validator refuses unsafe jobs, at creation, at an update and at `training configure`

## Problem

Three commands can change what a job tolerates, and each had its own checks. `cluster init` warned about
`algorithm = "unfiltered"`, `training configure` accepted `max_adversary_fraction = 0` silently (margin-3), and a factory that
returned one shared environment made every member's episode depend on the others'. The probe also missed changes of
environment code that it did not reach (recorded-23).

## Options

| Option | Result |
|---|---|
| More warnings | Rejected: the unsafe job still runs |
| A check in each command | What 0.7.0 had. The replica accepted what another client sent |
| One function of the job's settings, `config/safety.py`, run by the replica for both writes | Chosen |

`training configure` refuses only settings that the committed job lacks. Otherwise a stored job with one unsafe setting
could not even be given a longer round. `learning.requires_margin = false` remains the one waiver.

Shared instances are found by behaviour (`envs/shared_state.py`), because wrappers hide an identity comparison.
The digest (`envs/code_digests.py`) is of the modules' syntax trees. A digest of the bytes would stop a cluster after a
formatter ran. The probe stays, for changed data files and libraries.

Closes margin-3 and recorded-23.
