"""Finds the other files that hold the values of an HDF5 dataset."""

import os
from contextlib import suppress

from reorder.files.hdf5_chunks import get_dataset
from reorder.files.library_imports import import_library
from reorder.files.posix.fingerprints import FileFingerprint, take_fingerprint


def add_source_files(fingerprint: FileFingerprint, variable_path: str) -> FileFingerprint:
    """Cover virtual and external sources too. HDF5 reads an absent virtual source as the fill value."""
    names = set[str]()
    # The file may have another format, and h5py has no wheel for every Python.
    with (
        suppress(KeyError, ModuleNotFoundError, OSError),
        import_library("h5py").File(fingerprint.path) as file,
    ):
        dataset = get_dataset(file, variable_path)
        names.update(name for name, _, _ in dataset.external or ())
        names.update(source.file_name for source in (dataset.virtual_sources() if dataset.is_virtual else ()))
    paths = sorted(os.path.join(os.path.dirname(fingerprint.path), name) for name in names - {"."})
    return fingerprint._replace(
        sources=tuple(map(take_fingerprint, filter(os.path.exists, paths))),
        absent_paths=tuple(path for path in paths if not os.path.exists(path)),
    )
