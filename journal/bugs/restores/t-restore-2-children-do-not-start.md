# t-restore-2: A large takeover needs /dev/shm and the working directory

Found by a model tester before the release of 0.9.0. With over 16 MB of enrolments, a takeover failed if /dev/shm was full or read-only, or the working directory was inaccessible.

**Cause.** The queues of `ProcessPoolExecutor` need POSIX semaphores, and `spawn` changes each child to the parent's directory.

**Fix.** That of [t-restore-1](t-restore-1-killed-child-blocks-takeover.md), which needs neither.

**Test.** tests/storage/test_agent_bulk_load.py::test_children_need_no_semaphore_and_no_working_directory

**Cost.** None.
