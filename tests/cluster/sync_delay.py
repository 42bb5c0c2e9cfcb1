"""A slow or hung disk for running processes, through the fault injection of strace."""

import contextlib
import subprocess


@contextlib.contextmanager
def delay_syncs(pids, seconds):
    injection = f"inject=fsync,fdatasync:delay_exit={round(seconds * 1e6)}"
    command = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", injection, "-p"]
    with contextlib.ExitStack() as tracers:
        for pid in pids:
            tracer = tracers.enter_context(subprocess.Popen([*command, str(pid)], stderr=subprocess.PIPE))
            tracers.callback(tracer.kill)
            assert b"attached" in tracer.stderr.readline()
        yield
