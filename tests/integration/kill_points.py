"""For LocalCluster's preload: a server gets SIGKILL after the system call that $KILL_POINT names."""

import os
import signal
import threading
from pathlib import Path

server_name, function_names, call_count = os.environ["KILL_POINT"].split(":")
remaining_count = int(call_count)


def count_system_call(frame, event, function):
    global remaining_count
    if event == "c_return" and frame.f_code.co_name in function_names.split(","):
        remaining_count -= function.__module__ == "posix"
        if not remaining_count and server_name in Path("/proc/self/comm").read_text():
            os.write(2, f"reached KILL_POINT={os.environ['KILL_POINT']}\n".encode())
            os.kill(os.getpid(), signal.SIGKILL)


threading.setprofile(count_system_call)
