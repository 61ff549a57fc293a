"""For LocalCluster's preload: no block can be written while the node's directory has a file named full."""

import errno
import os
import shutil
from pathlib import Path

from reorder.storage import segment_writer

write_real_segment, get_real_usage = segment_writer.write_segment, shutil.disk_usage
allocate_real_range = os.posix_fallocate


def is_full(block_directory):
    return Path(block_directory).parent.joinpath("full").exists()


def write_segment(path, *arguments):
    if is_full(Path(path).parent):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return write_real_segment(path, *arguments)


def allocate_range(descriptor, *arguments):
    if is_full(Path(os.readlink(f"/proc/self/fd/{descriptor}")).parent):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    allocate_real_range(descriptor, *arguments)


def get_usage(path):
    usage = get_real_usage(path)
    return usage._replace(free=0) if is_full(path) else usage


segment_writer.write_segment, shutil.disk_usage = write_segment, get_usage
os.posix_fallocate = allocate_range
