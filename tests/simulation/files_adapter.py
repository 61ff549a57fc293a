"""The simulator's only access to the internals of file-backed arrays and writers."""

from contextlib import contextmanager
from itertools import count
from unittest.mock import Mock, patch

import numpy as np

from reorder.array.core import file_stages
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.lowering import create_array
from reorder.driver.frontend import scratch_space
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.frontend.session import get_session
from reorder.files.dependents import materialize_dependents
from reorder.files.task_results import run_staging_tasks
from reorder.primitives import shared_reads
from reorder.primitives.block_store import DirectoryBlockStore
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_importable
from reorder.protocol.version import encode_dtype


def open_source(source, chunks, file_chunks=None):
    """Do for a source_files.SimulatedSource what from_zarr does for a store."""
    return _open_array(source, (source.size, source.size), np.dtype(np.int64), chunks, file_chunks)


def open_maps(source):
    """Return the floats of source, which has a shape, with one file chunk per index of the first axis."""
    return _open_array(source, source.shape, np.dtype(float), (1, -1, -1), (1, -1, -1))


def _open_array(source, shape, dtype, chunks, file_chunks):
    with get_session().begin_launch("from_zarr") as launch:
        grid = file_chunks and normalize_chunks(file_chunks, shape, dtype)
        expression = Source(shape, encode_dtype(dtype), pack_importable(source), grid, is_verified=True)
        return create_array(launch, expression, normalize_chunks(chunks, shape, dtype))


def open_columns(source):
    """Return an array whose tiles are columns, over file chunks that are rows."""
    return open_source(source, (-1, 1), file_chunks=(1, -1))


@contextmanager
def limit_buffers(buffer_bytes):
    """A launch that reads open_columns runs in passes."""
    with (
        patch.object(FrontEnd, "get_buffer_bytes", return_value=buffer_bytes),
        patch.object(shared_reads, "MAX_READ_AMPLIFICATION", 1.0),
        patch.object(get_session().waiter, "wait_for_level"),  # The step must not be a sync point.
    ):
        yield


def write_array(array, kernel):
    """Call kernel(context, values) as a file writer does, and return the results that it has sent."""
    sink = array.get_expression(), array.tiles, pack_importable(kernel)
    return run_staging_tasks(get_session(), "to_zarr", [sink])


@contextmanager
def export_results(directory):
    """Send the result of each function to scratch in directory. Nothing deletes it."""

    def export_result(launch):
        return get_session().scratch.export_stage(launch)

    collector = Mock(has_arrays=False, create_name=map(str, count()).__next__)
    with (
        patch.object(scratch_space, "ScratchCollector", return_value=collector),
        patch.object(file_stages, "export_unfit_result", export_result),
    ):
        get_session().scratch.attach_store(DirectoryBlockStore(str(directory)), "cluster", list)
        yield


def prepare_overwrite(session, path):
    """Do what a writer does before it replaces path."""
    session.wait_until_observable()
    materialize_dependents(session, [path])
    session.sync()
