# operator-2: A repeated command left no receipt

Found by the model tester of the `operator` area. After an interrupted and repeated `agents enrol --replace-keys`, a restore revived the
leaked key and lost a device.

**Cause.** The client left unchanged devices out of the request, and so out of the receipt. `agents release` and `rotate-key
--output-directory` did the same. A failure to write a receipt was only a warning.

**Fix.** All three send every selected device. A receipt states what was true at its index, whether or not the write changed it. A command
whose receipt cannot be written commits all batches, and then exits with 1.

**Test.** tests/server/test_receipts.py::test_repeating_an_interrupted_command_leaves_its_receipt, and the generated sequences there

**Cost.** Repeating an enrolment sends the whole file, and writes receipts of its size.
