"""Agent messages and their encrypted envelope. No I/O."""
