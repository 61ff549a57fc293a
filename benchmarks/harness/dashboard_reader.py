"""Polls a dashboard from another process, at the interval of an open page. It draws nothing."""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise
from typing import Any
from urllib.request import urlopen

POLL_SECONDS = 1.0


@contextmanager
def poll_dashboard(link: str) -> Iterator[dict[str, Any]]:
    """Yield a record, which the exit fills. Its lag is the greatest age that a displayed summary reached."""
    record: dict[str, Any] = {}
    with subprocess.Popen([sys.executable, __file__, link], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            replies = [json.loads(process.stdout.readline())]
            yield record
            end_time = time.time()
            while len(replies) < 2 or replies[-1]["built"] < end_time:
                replies.append(json.loads(process.stdout.readline()))
        finally:
            process.kill()
    record["lag_seconds"] = max(later["received"] - earlier["built"] for earlier, later in pairwise(replies))
    record["poll_count"] = len(replies)
    record["polls_without_node_metrics"] = sum(not reply["has_node_metrics"] for reply in replies)


def print_replies(link: str) -> None:
    while True:
        start = time.time()
        with urlopen(f"{link}summary.json") as response:
            summary = json.load(response)
        has_node_metrics = summary["nodes"]["has_metrics"]
        reply = {"built": summary["time"], "received": time.time(), "has_node_metrics": has_node_metrics}
        print(json.dumps(reply), flush=True)
        time.sleep(max(0.0, start + POLL_SECONDS - time.time()))


if __name__ == "__main__":
    print_replies(sys.argv[1])
