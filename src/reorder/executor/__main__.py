"""An executor in a new interpreter, for a dispatch level that its node has not loaded."""

import sys

from msgspec import json

from reorder.executor.messages import ExecutorConfig
from reorder.executor.worker import run_executor

if __name__ == "__main__":
    run_executor(json.decode(sys.argv[1], type=ExecutorConfig))
