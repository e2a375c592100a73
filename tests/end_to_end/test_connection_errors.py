"""Interrupted connections give the documented errors."""

import socket
import threading

import pytest
import skylease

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
