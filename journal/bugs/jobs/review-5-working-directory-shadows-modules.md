# review-5: replicas imported from the working directory first

**Found by.** The model tester of the code review.

**How it showed.** An unrelated `secrets.py` in the working directory was executed, and `cluster up` failed.

**Cause.** `python -m` puts that directory before the standard library.

**Fix.** The launcher and the supervisor pass `-P`, and each process appends the directory for plug-ins.

**Test.** `test_working_directory_provides_plug_ins_but_replaces_no_standard_module` in `tests/cluster/test_supervision.py`. It
fails on 0.6.0. The tester's script now passes.

**Cost.** A plug-in in that directory no longer replaces an installed module of the same name.
