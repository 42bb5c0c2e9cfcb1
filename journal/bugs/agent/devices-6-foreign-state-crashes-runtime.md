# devices-6: `AgentRuntime` cannot start on the C program's state

Found by the model tester of the `devices` area, on 0.6.0.

## How it showed

`UnicodeDecodeError` in the constructor.

## Cause

Both clients use the same file names and checksum, and `json.loads` was unguarded.

## Fix

Such a file counts as damaged.

## Test

`tests/c_client/test_program.py::test_python_agent_recovers_from_the_state_of_the_c_program`.

## Cost

None known.
