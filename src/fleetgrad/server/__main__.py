"""`python -m fleetgrad.server MODULE [ARGUMENT]...` runs one process of a replica."""

import gc
import os
import runpy
import sys

if __name__ == "__main__":
    gc.set_threshold(100_000)  # at the default, collections take a sixth of the import time
    sys.path.append(os.getcwd())  # plug-ins that the job names by import path
    runpy.run_module(sys.argv.pop(1), run_name="__main__", alter_sys=True)
