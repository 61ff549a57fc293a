"""Tells the user who interrupts a launch which of its tiles had been running longest."""

from reorder.driver.entry import Entry
from reorder.driver.frontend.failed_launch import FailedLaunch
from reorder.driver.frontend.faults import Fault, describe_region, locate_tile
from reorder.driver.frontend.submission import LaunchQueue
from reorder.protocol.identifiers import SequenceNumber

MIN_LAUNCH_SECONDS = 0.25
"""Nodes do not describe a tile that has run for less."""
REPORT_TIMEOUT_SECONDS = 0.25
LATER_REPORT_SECONDS = 0.03
"""After the first node's report, the others have this long."""


def add_tile_note(
    interrupt: KeyboardInterrupt, queue: LaunchQueue, entry: Entry, sequence: SequenceNumber
) -> None:
    """entry has just been withdrawn. sequence is the number that it was dispatched with, or 0."""
    backend, channel = queue.backend, queue.channel
    if not sequence or entry.origin is None or backend.get_time() - entry.dispatch_time < MIN_LAUNCH_SECONDS:
        return
    if backend.wait_until(lambda: channel.get_interrupted_tile(sequence) is not None, REPORT_TIMEOUT_SECONDS):
        backend.wait_until(lambda: False, LATER_REPORT_SECONDS)
    if (tile := channel.get_interrupted_tile(sequence)) is not None:
        fault = Fault(entry.origin.launch_index, *entry.origin.call_site, type(interrupt).__name__, "")
        locate_tile(fault, FailedLaunch(entry, tile.key[1]), tile.key[2])
        heading = f"The longest-running task was {describe_region(fault)}, after {tile.seconds:.1f} s"
        interrupt.add_note(f"{heading}\n{tile.stack}".rstrip())
