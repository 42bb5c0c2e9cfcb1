# devices-3: a new device's first gradient lacks the job's reward

Found by the model tester of the `devices` area, on 0.6.0.

## How it showed

Of 24 new devices, 17 and 9 had a first gradient with `peak_charge = 0` applied, where the job has 12.

## Cause

A first request has no status section, so its reply had no settings, and the first job does not demand them.

## Fix

The gateway also sends the settings for a fetch with a report and no status section. That fixes firmware of 0.6.0 too; that of 0.5.0 sends no report, and is unchanged.

## Test

`tests/agent/test_settings.py::test_first_version_of_the_first_job_is_installed_with_its_settings`, and `test_first_fetch_prints_the_settings_of_the_first_job` in `tests/c_client/test_program.py`.

## Failed or rejected attempts

Sending the status section with every report worked, but broke the test that no status precedes `ACCEPTS_STATUS`. A second fetch would cost every new device a round trip.

## Cost

At most 25 bytes in each reply to a first fetch.
