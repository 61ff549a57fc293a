"""The simulator's only access to the internals of file-backed arrays and writers."""

import numpy as np

from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.lowering import create_array
from reorder.driver.frontend.session import get_session
from reorder.files.dependents import materialize_dependents
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_importable
from reorder.protocol.version import encode_dtype


def open_source(source, chunks):
    """Do for a source_files.SimulatedSource what from_zarr does for a store."""
    shape, dtype = (source.size, source.size), np.dtype(np.int64)
    with get_session().begin_launch("from_zarr") as launch:
        expression = Source(shape, encode_dtype(dtype), pack_importable(source), is_verified=True)
        return create_array(launch, expression, normalize_chunks(chunks, shape, dtype))


def prepare_overwrite(session, path):
    """Do what a writer does before it replaces path."""
    session.wait_until_observable()
    materialize_dependents(session, [path])
    session.sync()
