"""An S3 server (moto) on the loopback interface, which delays each request."""

import logging
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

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


@contextmanager
def start_s3_server(latency_seconds: float) -> Iterator[Any]:
    """Yield the file system of an empty bucket. Processes that start later find it in their environment."""
    command = [sys.executable, "-m", __name__, str(latency_seconds)]
    # moto would keep each object above 16 MiB in a temporary file.
    environment = os.environ | {"MOTO_S3_DEFAULT_KEY_BUFFER_SIZE": str(1 << 30)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout is not None
            os.environ.update(
                AWS_ENDPOINT_URL=f"http://127.0.0.1:{int(process.stdout.readline())}",
                AWS_ACCESS_KEY_ID="benchmark",
                AWS_SECRET_ACCESS_KEY="benchmark",
                AWS_DEFAULT_REGION="us-east-1",
                AWS_EC2_METADATA_DISABLED="true",
            )
            (file_system := fsspec.filesystem("s3", use_listings_cache=False)).mkdir(BUCKET_URL)
            yield file_system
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
