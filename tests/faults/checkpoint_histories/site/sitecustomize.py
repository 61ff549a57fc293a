"""Makes a checkpoint directory fail in every process that has this directory on its path.

The file beside the store, with the suffix .fault, contains "failing", "full", "slow" or "blocked".
"""

import errno
import os
import time
from contextlib import suppress

import wrapt

SLOW_SECONDS = 0.2


def inject_fault(write_file, store, arguments, options):
    fault, path = "", arguments[0]
    with suppress(FileNotFoundError), open(f"{store.url}.fault") as file:
        fault = file.read()
    while fault == "blocked" and "/objects/" in path and os.path.exists(f"{store.url}.fault"):
        open(f"{store.url}.blocked", "w").close()
        time.sleep(SLOW_SECONDS)
    if fault == "slow":
        time.sleep(SLOW_SECONDS)
    elif fault == "failing":
        raise OSError(errno.EIO, os.strerror(errno.EIO), path)
    elif fault == "full" and "/objects/" in path:
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), path)
    return write_file(*arguments, **options)


@wrapt.when_imported("reorder.primitives.block_store")
def patch_block_store(module):
    wrapt.wrap_function_wrapper(module, "DirectoryBlockStore._write_temporary_file", inject_fault)
    if os.environ.get("CHECKPOINT_PLANTED_LOSS"):
        wrapt.register_post_import_hook(skip_final_write, "reorder.xarray.automatic_checkpoints")


def skip_final_write(module):
    module.Checkpointer.write_pending_names = lambda *arguments, **options: None
    module.Checkpointer._write_for_cluster = lambda checkpointer: True
