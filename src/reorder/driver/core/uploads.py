"""Offers the blocks of the driver's own arrays to their primaries."""

from collections.abc import Iterator

from reorder.driver.entry import Entry
from reorder.protocol import bulk
from reorder.protocol.bulk import DriverBulkNetwork, LeasedRegion, Upload
from reorder.protocol.cluster import View
from reorder.protocol.grid import select_region


def iterate_uploads(entry: Entry, view: View, network: DriverBulkNetwork) -> Iterator[tuple[str, Upload]]:
    """Yield (address, message) for each non-empty block that the dispatched entry uploads."""
    for stage in (record.stage for record in entry.records if record.stage.is_upload):
        version = stage.outputs[0].version
        values, location = entry.uploads[version], None
        for block in stage.loop.placement.get_all_blocks():
            region = version.get_block_region(block)
            if not (block_values := select_region(values, region)).size:
                continue
            upload = Upload(view.epoch, entry.sequence, (version.id, block), b"")
            if block_values.nbytes <= bulk.MAX_REMOTE_INLINE_BYTES:
                upload.source = block_values.tobytes()
            else:
                location = location or network.lease_array(values)
                upload.source = LeasedRegion(view.epoch, location, values.shape, values.itemsize, region)
                upload.access_key = network.access_key
            yield view.get_block_primary(version, block).address, upload
