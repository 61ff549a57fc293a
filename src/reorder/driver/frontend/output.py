"""Shows what tasks printed and warned, in program order."""

import sys
from collections import deque

from reorder.driver.entry import StageRecord
from reorder.protocol.messages import TaskOutput

STREAM_CHANNELS = ("stdout", "stderr")


def release_outputs(outputs: deque[tuple[StageRecord, TaskOutput]]) -> None:
    """Empty outputs. A warning is shown at most once per launch."""
    previous = None
    shown: set[tuple[str, str]] = set()
    while outputs:
        record, output = outputs.popleft()
        if record.origin is not previous:
            previous, shown = record.origin, set()
        if output.channel in STREAM_CHANNELS:
            getattr(sys, output.channel).write(output.text)
        elif record.warning_state is not None and (output.channel, output.text) not in shown:
            shown.add((output.channel, output.text))
            # The warning of a lazy expression has the channel category@lineno@filename.
            category, *site = output.channel.split("@", 2)
            filename, lineno = (site[1], int(site[0])) if site else record.origin[2:]
            record.warning_state.show_warning(category, output.text, filename, lineno)
