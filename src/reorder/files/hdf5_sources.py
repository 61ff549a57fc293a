"""Finds the other files that hold the values of an HDF5 dataset."""

import os
from contextlib import suppress
from functools import lru_cache

from reorder.files.hdf5_chunks import get_dataset
from reorder.files.library_imports import import_library
from reorder.files.posix.fingerprints import FileFingerprint, take_fingerprint


@lru_cache(maxsize=16)
def has_external_links(fingerprint: FileFingerprint) -> bool:
    """Opens the file once for all its variables."""
    with (
        suppress(ModuleNotFoundError, OSError),
        (h5py := import_library("h5py")).File(fingerprint.path) as file,
    ):
        return bool(
            file.id.links.visit(lambda _, info: info.type == h5py.h5l.TYPE_EXTERNAL or None, info=True)
        )
    return False


def add_source_files(fingerprint: FileFingerprint, variable_path: str) -> FileFingerprint:
    """Cover links, virtual and external sources. HDF5 reads an absent virtual source as the fill value."""
    names, holder_path = set[str](), fingerprint.path
    # The file may have another format, and h5py has no wheel for every Python.
    with (
        suppress(KeyError, ModuleNotFoundError, OSError),
        import_library("h5py").File(fingerprint.path) as file,
    ):
        dataset = get_dataset(file, variable_path)
        holder_path = os.path.abspath(dataset.file.filename)  # Another file, behind an external link.
        names.update(name for name, _, _ in dataset.external or ())
        names.update(source.file_name for source in (dataset.virtual_sources() if dataset.is_virtual else ()))
    paths = sorted(os.path.join(os.path.dirname(holder_path), name) for name in names - {"."})
    paths += [holder_path] if holder_path != fingerprint.path else []
    return fingerprint._replace(
        # The variable may be chunked long after its opening. No file has a negative size.
        sources=tuple(
            source if fingerprint.is_opened_after(source) else source._replace(state=(0, -1, 0))
            for source in map(take_fingerprint, filter(os.path.exists, paths))
        ),
        absent_paths=tuple(path for path in paths if not os.path.exists(path)),
    )
