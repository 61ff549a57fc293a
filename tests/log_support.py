"""Reads the files of a cluster as the holder of its connection file could."""

import re
import zlib
from contextlib import suppress
from pathlib import Path

from reorder.consensus.encrypted_disk import decrypt_log
from reorder.transport.credentials import read_connection_file


def append_decompressed_streams(data):
    """Large descriptions are compressed, so a search of the plain bytes would miss their content."""
    parts = [data]
    for match in re.finditer(rb"\x78[\x01\x5e\x9c\xda]", data):
        with suppress(zlib.error):
            parts.append(zlib.decompressobj().decompress(data[match.start() :]))
    return b"".join(parts)


def read_log(cluster, path):
    secret = read_connection_file(cluster.address).credentials.secret
    return append_decompressed_streams(decrypt_log(path.read_bytes(), secret))


def read_coordinator_files(cluster):
    paths = [path for directory in cluster.coordinator_directories for path in Path(directory).rglob("*")]
    return b"".join(read_log(cluster, path) for path in paths if path.is_file())
