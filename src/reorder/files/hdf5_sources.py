"""Detects changes of the other files that hold the values of an HDF5 dataset."""

from pathlib import Path
from typing import Any

from reorder.files.posix.fingerprints import FileFingerprint, make_change_error, read_status


def check_source_files(dataset: Any, fingerprint: FileFingerprint) -> None:
    """Call this after reading a dataset of h5py. HDF5 reads an absent virtual source as the fill value."""
    names = {dataset.file.filename, *(name for name, _, _ in dataset.external or ())}
    if dataset.is_virtual:
        names.update(source.file_name for source in dataset.virtual_sources())
    for name in names - {".", fingerprint.path}:
        path = Path(dataset.file.filename).parent / name
        nearest_path = next(item for item in (path, *path.parents) if item.exists())
        if read_status(str(nearest_path)).st_ctime_ns > fingerprint.opening_time:
            raise make_change_error(str(path), path.exists())
