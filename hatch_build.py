"""Compiles the gateway's native library beside its source, for wheels and editable installs.

The compiler is the build requirement `ziglang`, so a machine needs no compiler or header of its own.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

DIRECTORY = "src/fleetgrad/native"
LIBRARY_PATH = f"{DIRECTORY}/libdatagrams.so"
CPU_LEVELS = ("x86_64", "x86_64_v3", "x86_64_v4")
OPTIONS = ("-O", "ReleaseFast", "-fPIC", "-fstrip", "-target", "x86_64-linux-gnu.2.28")


def run_compiler(build_directory, *arguments):
    caches = dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), str(build_directory))
    command = [sys.executable, "-m", "ziglang", *arguments]
    subprocess.run(command, cwd=build_directory, env=os.environ | caches, check=True)


class NativeLibraryHook(BuildHookInterface):
    def initialize(self, version, build_data):
        sources = Path(self.root).resolve() / DIRECTORY
        with tempfile.TemporaryDirectory() as directory:
            for level in CPU_LEVELS:
                arguments = *OPTIONS, "-mcpu", level, sources / "cipher.zig", f"-femit-bin={level}.o"
                run_compiler(directory, "build-obj", *arguments)
            inputs = sources / "datagrams.c", *(f"{level}.o" for level in CPU_LEVELS)
            run_compiler(
                directory,
                "build-lib",
                "-dynamic",
                "-lc",
                *OPTIONS,
                *inputs,
                "-femit-bin=output.so",
            )
            # A running process may have mapped the old file, so the new one replaces it atomically.
            temporary_path = sources / f"{os.getpid()}.so"
            temporary_path.write_bytes((Path(directory) / "output.so").read_bytes())
            temporary_path.replace(Path(self.root) / LIBRARY_PATH)
        build_data.update(pure_python=False, tag="py3-none-manylinux_2_28_x86_64")
        build_data["artifacts"].append(LIBRARY_PATH)
