"""An S3 server (moto or MinIO) on the loopback interface, which delays each request."""

import logging
import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from tempfile import TemporaryDirectory
from typing import Any
from urllib.request import urlopen

import click
import fsspec

BUCKET_URL = "s3://benchmark"

latency_option = click.option(
    "--latency",
    "latency_seconds",
    type=click.FloatRange(min=0),
    default=0.05,
    show_default=True,
    help="Seconds that the S3 server adds to each request.",
)


minio_option = click.option(
    "--minio",
    "minio_path",
    type=click.Path(exists=True, dir_okay=False),
    help="The executable of a MinIO server, to use instead of moto. It keeps its objects in /dev/shm.",
)


@contextmanager
def start_s3_server(
    latency_seconds: float, minio_path: str | None = None, connection_rate: float = 0
) -> Iterator[Any]:
    """Yield the file system of an empty bucket. Processes that start later find it in their environment.

    connection_rate limits each connection to MinIO, in bytes per second.
    """
    with ExitStack() as stack:
        if minio_path is None:
            port = stack.enter_context(_start_server_module(__name__, latency_seconds))
        else:
            port = stack.enter_context(_start_minio(minio_path))
            if latency_seconds or connection_rate:
                proxy = _start_server_module(
                    "benchmarks.harness.delay_proxy", latency_seconds, port, connection_rate
                )
                port = stack.enter_context(proxy)
        _set_environment(port)
        (file_system := fsspec.filesystem("s3", use_listings_cache=False)).mkdir(BUCKET_URL)
        yield file_system


@contextmanager
def start_s3_model(latency_seconds: float) -> Iterator[None]:
    """Like start_s3_server, with the server of s3_model."""
    with _start_server_module("benchmarks.harness.s3_model", latency_seconds) as port:
        _set_environment(port)
        yield


def _set_environment(port: int) -> None:
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}",
        AWS_ACCESS_KEY_ID="benchmark",
        AWS_SECRET_ACCESS_KEY="benchmark",
        AWS_DEFAULT_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
    )


@contextmanager
def _start_server_module(module: str, *arguments: object) -> Iterator[int]:
    """Yield the port that the module prints."""
    command = [sys.executable, "-m", module, *map(str, arguments)]
    # moto would keep each object above 16 MiB in a temporary file.
    environment = os.environ | {"MOTO_S3_DEFAULT_KEY_BUFFER_SIZE": str(1 << 30)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout is not None
            yield int(process.stdout.readline())
        finally:
            process.kill()


@contextmanager
def _start_minio(path: str) -> Iterator[int]:
    """Yield the port of a server that is ready."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    environment = os.environ | {"MINIO_ROOT_USER": "benchmark", "MINIO_ROOT_PASSWORD": "benchmark"}
    environment |= dict.fromkeys(["MINIO_BROWSER", "MINIO_CALLHOME_ENABLE", "MINIO_UPDATE"], "off")
    with (
        TemporaryDirectory(prefix="minio-", dir="/dev/shm") as directory,
        subprocess.Popen(
            [path, "server", "--quiet", "--address", f"127.0.0.1:{port}", directory], env=environment
        ) as process,
    ):
        try:
            while process.poll() is None:
                with suppress(OSError), urlopen(f"http://127.0.0.1:{port}/minio/health/cluster"):
                    break
                time.sleep(0.1)
            yield port
        finally:
            process.kill()


def serve_requests(latency_seconds: float) -> None:
    from moto.moto_server.werkzeug_app import create_backend_app
    from werkzeug.serving import make_server

    application = create_backend_app("s3")

    def handle_request(environment: Any, start_response: Any) -> Any:
        time.sleep(latency_seconds)
        return application(environment, start_response)

    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = make_server("127.0.0.1", 0, handle_request, threaded=True)
    print(server.server_port, flush=True)
    server.serve_forever()


if __name__ == "__main__":
    serve_requests(float(sys.argv[1]))
