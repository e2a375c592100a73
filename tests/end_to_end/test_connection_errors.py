"""Rejected and interrupted connections give the documented errors."""

import contextlib
import json
import socket
import threading
import time
import urllib.parse

import pytest
import skylease
from process_cluster import TIMEOUT_S
from ring_cluster import start_ring

BODY = b'{"user": 1}\n'
RESPONSES = [
    b"HTTP/1.1 200 OK\r\nContent-Length: 12\r\n\r\n" + BODY,
    b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nc\r\n" + BODY,
]


@pytest.mark.parametrize("response", RESPONSES, ids=("length", "chunked"))
def test_truncated_response_raises_os_error(response):
    def send_prefix(listener, byte_count):
        with listener.accept()[0] as connection:
            connection.recv(65536)
            connection.sendall(response[:byte_count])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = skylease.Client(f"http://127.0.0.1:{listener.getsockname()[1]}", "token")
        for call in (client.get_status, lambda: list(client.stream_events())):
            for byte_count in range(len(response) - 1):
                server = threading.Thread(target=send_prefix, args=(listener, byte_count))
                server.start()
                with pytest.raises(OSError):
                    call()
                server.join()


def test_request_with_a_body_gets_503_at_the_connection_limit(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, _):
        url = urllib.parse.urlsplit(json.loads((cluster.directory / "api.json").read_text())["url"])
        address = (url.hostname, url.port)
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(socket.create_connection(address, TIMEOUT_S))
                           for _ in range(65)]
            connection = connections[-1]
            connection.sendall(b"POST /v1/terminals HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n")
            for _ in range(10):
                time.sleep(0.02)
                connection.sendall(b" " * 100_000)
            assert connection.recv(12) == b"HTTP/1.1 503"
