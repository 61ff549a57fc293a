"""Shows what tasks printed and warned, in program order, and collects the results that they sent."""

import json
import logging
import sys
from collections import deque
from typing import Any

from reorder.driver.entry import StageRecord
from reorder.driver.launch import Origin
from reorder.protocol.messages import LOG_CHANNEL, RESULT_CHANNEL, STREAM_CHANNELS, TaskOutput


def _handle_log_records(text: str) -> None:
    for record in map(logging.makeLogRecord, map(json.loads, text.splitlines())):
        if (logger := logging.getLogger(record.name)) is logging.root and not logger.handlers:
            logging.basicConfig()  # As logging.warning does.
        if record.levelname.startswith("Level "):
            record.levelname = logging.getLevelName(record.levelno)
        # An executor that has not received the levels passes all warnings. A lower level was enabled there.
        if record.levelno < logging.WARNING or logger.isEnabledFor(record.levelno):
            logger.handle(record)


class OutputRelease:
    def __init__(self, outputs: deque[tuple[StageRecord, TaskOutput]]) -> None:
        self.outputs = outputs
        self.result_origin: Origin | None = None
        """The launch whose results a caller waits for. Those of other launches are discarded."""
        self.results: list[Any] = []

    def discard_outputs(self, launch_index: int) -> None:
        """Forget what the launches from launch_index on have retired, if it has not been shown yet."""
        while self.outputs and (origin := self.outputs[-1][0].origin) and origin.launch_index >= launch_index:
            self.outputs.pop()

    def release_outputs(self) -> None:
        """Empty outputs. A warning is shown at most once per launch."""
        previous = None
        shown: set[tuple[str, str]] = set()
        while self.outputs:
            record, output = self.outputs.popleft()
            if record.warning_state is None:
                continue  # The launches that a forwarded pass replaces show its output.
            if record.origin is not previous:
                previous, shown = record.origin, set()
            if output.channel == LOG_CHANNEL:
                _handle_log_records(output.text)
            elif output.channel in STREAM_CHANNELS:
                getattr(sys, output.channel).write(output.text)
            elif output.channel == RESULT_CHANNEL:
                if record.origin is self.result_origin:
                    self.results.append(output.text)
            elif (output.channel, output.text) not in shown:
                shown.add((output.channel, output.text))
                # The warning of a lazy expression has the channel category@lineno@filename.
                category, *site = output.channel.split("@", 2)
                filename, lineno = (site[1], int(site[0])) if site else record.origin.line
                record.warning_state.show_warning(category, output.text, filename, lineno)
