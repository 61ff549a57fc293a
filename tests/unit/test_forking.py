"""The child processes of a node."""

import subprocess
import sys

PROGRAM = """
import os, sys
from reorder.node.forking import fork_child

def fail_without_stderr():
    sys.stderr.close()
    raise ValueError

try:
    print(os.waitstatus_to_exitcode(os.waitpid(fork_child(fail_without_stderr, ()), 0)[1]))
except ValueError:
    os._exit(99)
"""


def test_child_that_cannot_print_its_error_does_not_return_to_the_caller():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True) == "1\n"
