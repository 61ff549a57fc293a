"""Sends the log records that no handler of an executor takes to the handlers of the client."""

import json
import logging
from collections.abc import Callable
from functools import wraps
from typing import Any

import numpy as np

_LOCAL_FIELDS = frozenset(["args", "exc_info", "message", "msg"])
_FORMATTER = logging.Formatter()


def _encode_value(value: object) -> object:
    return value.item() if isinstance(value, np.bool_ | np.integer | np.float16 | np.float32) else str(value)


class _ForwardingHandler(logging.Handler):
    def __init__(self, write_record: Callable[[int, str, str], None]) -> None:
        super().__init__()
        self._write_record = write_record

    def emit(self, record: logging.LogRecord) -> None:
        try:
            text = _FORMATTER.format(record)  # This also sets record.message and record.exc_text.
            fields = {name: value for name, value in vars(record).items() if name not in _LOCAL_FIELDS}
            line = json.dumps(fields | {"msg": record.message}, default=_encode_value, skipkeys=True)
        except Exception:
            self.handleError(record)
        else:
            self._write_record(record.levelno, text + "\n", line + "\n")


def forward_log_records(write_record: Callable[[int, str, str], None]) -> None:
    """write_record gets the level, the text and the JSON line of each record."""
    logging.root.handlers.clear()
    logging.root.setLevel(logging.WARNING)
    logging.lastResort = _ForwardingHandler(write_record)
    configure_root = logging.basicConfig

    @wraps(configure_root)
    def configure_explicitly(**options: Any) -> None:
        """logging.info and its siblings call basicConfig without options, which the client does for them."""
        if options:
            configure_root(**options)

    logging.basicConfig = configure_explicitly
