"""The gateway's native library, which `hatch_build.py` compiles. Devices do not need it."""
