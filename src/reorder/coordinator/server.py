"""The I/O shell of a coordinator: sockets, timer, disk and signals around one Coordinator."""

import asyncio
import gc
import logging
import random
import signal
import time
from contextlib import closing, suppress
from functools import partial

from reorder.consensus.disk import FileDisk
from reorder.consensus.encrypted_disk import EncryptedDisk, is_log_encrypted
from reorder.coordinator.config import (
    REMOVED_MARKER_NAME,
    REPLICATED_MARKER_CONTENT,
    RESTORED_MARKER_NAME,
    SHUTDOWN_MARKER_NAME,
    CoordinatorConfig,
)
from reorder.coordinator.coordinator import TICK_INTERVAL, Coordinator, CoordinatorMessage
from reorder.coordinator.credential_removal import clean_log_value
from reorder.coordinator.directory_ids import DirectoryIdReply, DirectoryIdRequest, read_directory_id
from reorder.durability import make_directory_check
from reorder.errors import ClusterError
from reorder.transport.address import parse_address
from reorder.transport.endpoint import Endpoint
from reorder.transport.process_log import LogRequest, read_log_tail
from reorder.transport.runtime import run_server

__all__ = ["CoordinatorConfig", "run_coordinator"]

logger = logging.getLogger(__name__)


def run_coordinator(config: CoordinatorConfig) -> None:
    """Serve until SIGTERM, SIGINT, SIGHUP, a shutdown request or the replacement of this replica."""
    gc.freeze()
    run_server(_serve(config))


async def _serve(config: CoordinatorConfig) -> None:
    loop = asyncio.get_running_loop()
    check_directory = make_directory_check(config.data_directory)
    marker_path = config.data_directory / SHUTDOWN_MARKER_NAME
    for name in (SHUTDOWN_MARKER_NAME, REMOVED_MARKER_NAME):
        with suppress(OSError):
            (config.data_directory / name).unlink()
    stop_signal = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        loop.add_signal_handler(signal_number, stop_signal.set)

    def handle_message(peer: str, message: CoordinatorMessage | LogRequest | DirectoryIdRequest) -> None:
        if isinstance(message, LogRequest):
            endpoint.send(peer, read_log_tail(config.data_directory, message.line_count))
        elif isinstance(message, DirectoryIdRequest):
            endpoint.send(peer, DirectoryIdReply(directory_id))
        else:
            coordinator.handle_message(peer, message, time.monotonic())

    endpoint = Endpoint(
        config.connection.credentials,
        CoordinatorMessage | LogRequest | DirectoryIdRequest,
        handle_message,
        lambda peer: coordinator.handle_link_failure(peer, time.monotonic()),
        on_receive_progress=lambda peer: coordinator.handle_receive_progress(peer, time.monotonic()),
    )
    with closing(FileDisk(config.data_directory)) as disk, closing(endpoint):
        coordinator: Coordinator = Coordinator(
            config.address,
            config,
            endpoint,
            EncryptedDisk(disk, config.connection.credentials.secret),
            random.SystemRandom(),
            time.process_time,
            tuple(config.connection.coordinators) if config.bootstrap else (),
            # Only the releases that did not encrypt the log stored credentials in it.
            None if is_log_encrypted(disk.read()[0]) else clean_log_value,
        )
        addresses = coordinator.replica.log.get_addresses()
        # The replica would redirect its clients there, where the original of a copied cluster may run.
        if addresses and {config.address, *config.connection.coordinators}.isdisjoint(addresses):
            raise ClusterError(
                f"data_directory={config.data_directory} has the stored addresses {list(addresses)}, but the "
                f"connection file has coordinators={config.connection.coordinators}; start the coordinators "
                "at the stored addresses, and move them with --replace"
            )
        with suppress(OSError):  # The stamp has been read, and is written again when the replica votes.
            marker_path.parent.mkdir(mode=0o700)
        directory_id = read_directory_id(config.data_directory)
        log = coordinator.replica.log
        if (restored_path := config.data_directory / RESTORED_MARKER_NAME).exists():
            log.start_restored_history(restored_path.read_text())
            log.call_when_durable(partial(restored_path.unlink, missing_ok=True))
        if config.trust_disk and log.last_index > 1:  # A bootstrap creates index 1.
            log.set_vote(log.term + 1, 0)
            log.mark_current()  # The next start finds a valid stamp, even if no election precedes it.
        host, port = parse_address(config.address)
        await endpoint.listen(config.bind_host or host, port, host)
        while not (stop_signal.is_set() or coordinator.is_stopped):
            coordinator.handle_tick(time.monotonic())
            await asyncio.sleep(TICK_INTERVAL)
    if (dismissal := coordinator.replica.dismissal) is not None:
        if dismissal.mismatch is not None:
            raise ClusterError(
                f"{dismissal.mismatch}. The other coordinators continue their history, and the log in "
                f"data_directory={config.data_directory} is kept. To join them, move that directory away and "
                "start this coordinator again"
            )
        logger.info("Exiting, because another coordinator has replaced address=%s", config.address)
        with suppress(OSError):
            check_directory()
            (config.data_directory / REMOVED_MARKER_NAME).touch(0o600)
    elif coordinator.is_shutdown_requested:
        with suppress(OSError):
            check_directory()
            marker_path.touch(0o600)
            if coordinator.leader is not None and not coordinator.record.has_missing_copies():
                marker_path.write_bytes(REPLICATED_MARKER_CONTENT)
