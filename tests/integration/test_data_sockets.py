"""A data connection's send buffer, on a loopback interface that drops packets."""

import asyncio
import socket
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from reorder.bulk.sockets import LOSSY_BUFFER_BYTES, DataSocket
from tests.integration.network_namespaces import require_namespaces

SENT_BYTES = 32 << 20
DROP_RULES = """
table inet losses { chain input { type filter hook input priority 0;
    meta length > 1000 numgen inc mod 50 == 7 drop; }; }
"""


async def send_bytes():
    """Return the size of the sender's buffer afterwards, and its retransmission count."""
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        data, target = bytes(range(256)) * (SENT_BYTES // 256), bytearray(SENT_BYTES)
        await asyncio.gather(
            DataSocket(sender, 60).send_all([memoryview(data)]),
            DataSocket(receiver, 60).receive_exactly(memoryview(target)),
        )
        assert target == data
        (lost_count,) = struct.unpack("100xI", sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104))
        return sender.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF), lost_count


@pytest.mark.parametrize("is_lossy", [False, True])
def test_send_buffer_is_limited_only_after_losses(is_lossy):
    require_namespaces()
    script = 'ip link set lo up && nft -f - && exec "$0" -m tests.integration.test_data_sockets'
    output = subprocess.check_output(
        ["unshare", "--net", "sh", "-c", script, sys.executable],
        input=DROP_RULES if is_lossy else "",
        text=True,
        cwd=Path(__file__).parents[2],
    )
    buffer_bytes, lost_count, later_buffer_bytes, _ = map(int, output.split())
    if is_lossy:
        assert buffer_bytes == later_buffer_bytes == LOSSY_BUFFER_BYTES
    else:  # A loaded host can retransmit without a loss.
        assert buffer_bytes != LOSSY_BUFFER_BYTES or lost_count


if __name__ == "__main__":
    print(*asyncio.run(send_bytes()))
    subprocess.run(["nft", "add table inet losses; delete table inet losses"], check=True)
    print(*asyncio.run(send_bytes()))
