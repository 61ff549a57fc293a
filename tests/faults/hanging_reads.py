"""Preloaded by nodes. In the executors of node PID, opening a chunk below a directory hang-PID never ends."""

import os
import sys
import threading


def hang_in_open(event, arguments):
    if event == "open" and f"/hang-{os.getppid()}/archive/c/" in str(arguments[0]):
        threading.Event().wait()


sys.addaudithook(hang_in_open)
