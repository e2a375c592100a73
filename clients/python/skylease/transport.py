"""JSON over HTTP with a bearer token."""

import json
import threading
import time
from collections.abc import Generator, Iterator
from contextlib import closing, contextmanager, suppress
from http.client import BadStatusLine, HTTPConnection, HTTPResponse, HTTPSConnection, IncompleteRead
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from .models import Json

# The server accepts 32 streams. The rest is left to other clients.
MAX_CONCURRENT_WAITS = 28


class ApiError(Exception):
    """The server answered with an error. A failed connection raises OSError instead.

    `retry_after_s` is the header Retry-After of a response with status 429 or 503.
    """

    def __init__(self, status: int, message: str, retry_after_s: int | None = None) -> None:
        super().__init__(f"HTTP {status}: {message}")
        self.status = status
        self.message = message
        self.retry_after_s = retry_after_s


def parse_error(source: Json) -> ApiError:
    return ApiError(source["error"]["status"], source["error"]["message"])


def add_query(path: str, **parameters: str | int | None) -> str:
    """Omits the parameters that are None."""
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def _read_error(response: HTTPResponse) -> ApiError:
    try:
        message = json.load(response)["error"]["message"]
    except (ValueError, KeyError, TypeError):  # A reverse proxy has its own error format.
        message = response.reason
    delay = response.headers.get("Retry-After", "")
    return ApiError(response.status, message, int(delay) if delay.isdecimal() else None)


class Transport:
    """Opens one connection per request, so it is thread-safe. Ignores proxy settings."""

    def __init__(self, url: str, token: str | Path, timeout_s: float) -> None:
        self._url = urlsplit(url.rstrip("/"))
        if self._url.scheme not in ("http", "https"):
            raise ValueError(f"url {url!r}: expected the scheme http or https")
        self._token = token
        self._timeout_s = timeout_s
        self._wait_permits = threading.Semaphore(MAX_CONCURRENT_WAITS)

    def _make_headers(self) -> dict[str, str]:
        token = self._token.read_text().strip() if isinstance(self._token, Path) else self._token
        return {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    @contextmanager
    def open_response(
        self, method: str, path: str, body: Json | None = None
    ) -> Iterator[HTTPResponse]:
        connection_type = HTTPSConnection if self._url.scheme == "https" else HTTPConnection
        with closing(connection_type(self._url.netloc, timeout=self._timeout_s)) as connection:
            text = json.dumps(body, allow_nan=False, ensure_ascii=False)
            payload = None if body is None else text.encode()
            connection.request(method, self._url.path + path, payload, self._make_headers())
            try:
                with connection.getresponse() as response:
                    if response.status >= 300:
                        raise _read_error(response)
                    yield response
            except (BadStatusLine, IncompleteRead, json.JSONDecodeError) as error:
                raise ConnectionError(f"{path}: the response is incomplete: {error!r}") from error

    def send_request(self, method: str, path: str, body: Json | None = None) -> Json:
        with self.open_response(method, path, body) as response:
            result: Json = json.load(response)
            return result

    def stream_events(self, path: str, timeout_s: float | None) -> Generator[Json, None, None]:
        start_s = time.monotonic()
        with self.open_response("GET", path) as response:
            # The server's heartbeat, an empty line, bounds the time between checks of timeout_s.
            for line in response:
                if timeout_s is not None and time.monotonic() - start_s > timeout_s:
                    raise TimeoutError(f"{path}: timeout_s = {timeout_s:.3g} has passed")
                if line.isspace():
                    continue
                event = json.loads(line)
                if "error" in event:
                    raise parse_error(event)
                yield event
        raise ConnectionError(f"{path}: the server closed the stream")

    def stream_events_if_free(self, path: str, timeout_s: float) -> Generator[Json, None, None]:
        """As `stream_events`, but ends silently if no stream is free or the server ends it."""
        if not self._wait_permits.acquire(blocking=False):
            return
        try:
            with suppress(ApiError, ConnectionError):
                yield from self.stream_events(path, timeout_s)
        finally:
            self._wait_permits.release()
