"""A read-only client: download the published arrays of a history in a loop, and append what it gets."""

import argparse
import os
import random
import time

import numpy as np

import reorder as ro
from tests.audit import functions, planted_bugs  # noqa: F401
from tests.audit.history import HistoryWriter, read_history
from tests.audit.workload import describe_error


def read_register(client, register, generator):
    """Download in two parts with a delay between them, during which the name may be published again."""
    fields = {"register": register, "start_time": time.time()}
    try:
        array = client.get_published(register.removeprefix("publish:"))
        fields["open_time"], split_index = time.time(), generator.randrange(1, array.shape[0])
        first_part = array[:split_index].compute()
        time.sleep(generator.uniform(0, 0.2))
        values = np.concatenate([first_part, array.T[..., split_index:].compute().T])
        return fields | {"digest": functions.compute_digest(values)}
    except Exception as error:
        return {"open_time": time.time(), **fields, "error": describe_error(error)}


def run_reader():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="connection file")
    parser.add_argument("history")
    arguments, parent_pid, generator = parser.parse_args(), os.getppid(), random.Random(0)
    session = next(event for event in read_history(arguments.history) if event["type"] == "session")
    registers = [register for register in session["registers"] if register.startswith("publish:")]
    history, client = HistoryWriter(arguments.history), ro.connect(arguments.address, read_only=True)
    while os.getppid() == parent_pid:
        history.write_event("download", **read_register(client, generator.choice(registers), generator))
        time.sleep(0.02)


if __name__ == "__main__":
    run_reader()
