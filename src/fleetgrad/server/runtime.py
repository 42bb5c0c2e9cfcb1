"""What every process of a replica shares: its arguments, structured logs and termination."""

import argparse
import asyncio
import contextlib
import datetime
import gc
import json
import logging
import signal
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import uvloop

logger = logging.getLogger(__name__)


class JsonFormatter(logging.Formatter):
    """One JSON object per line. Tracebacks hold no local variables, so they hold no keys."""

    def __init__(self, replica_name: str, process_name: str) -> None:
        super().__init__()
        self._source = {"replica": replica_name, "process": process_name}

    def format(self, record: logging.LogRecord) -> str:
        timestamp = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        document = {
            "time": timestamp.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            **self._source,
            "message": record.getMessage(),
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            document["exception"] = self.formatException(record.exc_info)
        return json.dumps(document)


def configure_logging(replica_name: str, process_name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(replica_name, process_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--config", type=Path, required=True, help="the replica.toml file")
    return parser


def run_process(replica_name: str, process_name: str, serve: Callable[[], Coroutine[Any, Any, None]]) -> None:
    """Run `serve` until SIGTERM or SIGINT. Any exception ends the process, and the supervisor restarts it."""

    async def serve_until_signal() -> None:
        task = asyncio.create_task(serve())
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    configure_logging(replica_name, process_name)
    # Sessions and pending submissions are many, long-lived and acyclic. At the default threshold the cyclic
    # collector scans them again and again.
    gc.set_threshold(100_000)
    gc.freeze()  # full collections, including those at exit, then skip the imported modules
    try:
        uvloop.run(serve_until_signal())
    except Exception:
        logger.exception("the process failed")
        sys.exit(1)
