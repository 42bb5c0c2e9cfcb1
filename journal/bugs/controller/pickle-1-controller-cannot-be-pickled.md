# pickle-1: A controller could not be returned from a process pool

Found by CI, before the release: the example in examples/plants failed.

**Cause.** The fix for a blocked disk gave `DocumentDirectory` a lock and a writer thread, and neither can be pickled. A controller holds one.

**Fix.** A copy gets its own lock and writer.

**Test.** tests/agent/test_document_directory.py.
