"""Preloaded by nodes. Kills the receiver of each transfer command, if KILLER_DIRECTORY has the node's pid."""

import os
import signal
from pathlib import Path

from reorder.node.transfer_pool import TransferPool

send_command = TransferPool._send_command


def kill_and_send_command(pool, process, *arguments):
    is_running = pool._processes.get(process.slot) is process
    if is_running and Path(os.environ["KILLER_DIRECTORY"], str(os.getpid())).exists():
        os.kill(process.pid, signal.SIGKILL)
    send_command(pool, process, *arguments)


TransferPool._send_command = kill_and_send_command
