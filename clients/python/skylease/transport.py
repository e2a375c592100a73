"""JSON over HTTP with a bearer token."""

import itertools
import json
import threading
import time
import uuid
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, suppress
from http import HTTPStatus
from http.client import BadStatusLine, HTTPConnection, HTTPResponse, HTTPSConnection, IncompleteRead
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlencode, urlsplit

from .models import Json
from .tls import Trust

# The server accepts 32 streams. The rest is left to other clients.
MAX_CONCURRENT_WAITS = 28
RETRY_INTERVAL_S = 0.2
# The routes that take an Idempotency-Key.
REPEATABLE_PATHS = ("/v1/terminals", "/v1/batch/", "/v1/bookings")
# The routes whose POST changes nothing.
STATELESS_PATHS = ("/v1/quotes", "/v1/fleets/")
TRANSIENT_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)

Token = str | Path
Result = TypeVar("Result")


class ApiError(Exception):
    """The server answered with an error. A failed connection raises OSError instead.

    `retry_after_s` is the header Retry-After of a response with status 429 or 503.
    `may_take_effect` is true for a change that can have been committed, or can still commit.
    `refusal` is the `Refusal` of openapi.yaml for a booking that does not fit.
    """

    refusal: Json | None = None

    def __init__(
        self,
        status: int,
        message: str,
        retry_after_s: int | None = None,
        may_take_effect: bool = False,
    ) -> None:
        super().__init__(f"HTTP {status}: {message}")
        self.status = status
        self.message = message
        self.retry_after_s = retry_after_s
        self.may_take_effect = may_take_effect


def parse_error(source: Json) -> ApiError:
    error = source["error"]
    result = ApiError(error["status"], error["message"], None, error.get("may_take_effect", False))
    result.refusal = error.get("refusal")
    return result


def add_query(path: str, **parameters: str | int | None) -> str:
    """Omits the parameters that are None."""
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def _read_error(response: HTTPResponse) -> ApiError:
    try:
        error = parse_error(json.load(response))
    except (ValueError, KeyError, TypeError):  # A reverse proxy has its own error format.
        error = ApiError(response.status, response.reason, may_take_effect=response.status >= 500)
    delay = response.headers.get("Retry-After", "")
    error.retry_after_s = int(delay) if delay.isdecimal() else None
    return error


def _is_server_failure(error: Exception) -> bool:
    return not isinstance(error, ApiError) or error.status > HTTPStatus.INTERNAL_SERVER_ERROR


def _is_transient(result: Json) -> bool:
    return "error" in result and result["error"]["status"] in TRANSIENT_STATUSES


class Server:
    """One machine's API."""

    def __init__(self, url: str, token: Token, trust: Trust, timeout_s: float) -> None:
        self._url = urlsplit(url.rstrip("/"))
        if self._url.scheme not in ("http", "https"):
            raise ValueError(f"url {url!r}: expected the scheme http or https")
        self._token = token
        self._trust = trust
        self._timeout_s = timeout_s

    def _make_headers(self) -> dict[str, str]:
        token = self._token.read_text().strip() if isinstance(self._token, Path) else self._token
        return {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def _make_connection(self) -> HTTPConnection:
        if self._url.scheme == "http":
            return HTTPConnection(self._url.netloc, timeout=self._timeout_s)
        context = self._trust.get_context()
        return HTTPSConnection(self._url.netloc, timeout=self._timeout_s, context=context)

    @contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        body: Json | None = None,
        idempotency_key: str | None = None,
        on_connect: Callable[[], None] = lambda: None,
    ) -> Iterator[HTTPResponse]:
        with closing(self._make_connection()) as connection:
            text = json.dumps(body, allow_nan=False, ensure_ascii=False)
            payload = None if body is None else text.encode()
            headers = self._make_headers()
            if idempotency_key:
                headers["Idempotency-Key"] = idempotency_key
            connection.connect()
            on_connect()
            connection.request(method, self._url.path + path, payload, headers)
            try:
                with connection.getresponse() as response:
                    if response.status >= 300:
                        raise _read_error(response)
                    yield response
            except (BadStatusLine, IncompleteRead, json.JSONDecodeError) as error:
                raise ConnectionError(f"{path}: the response is incomplete: {error!r}") from error


class Change:
    """The attempts at one change or batch. They share a key, so that at most one takes effect."""

    def __init__(self, method: str, path: str, body: Json | None) -> None:
        self._request = (method, path, body, uuid.uuid4().hex)
        self._response: Json | None = None
        self._error: Exception | None = None
        self._was_sent = False
        self.is_outcome_unknown = False

    def _record_connection(self) -> None:
        self._was_sent = True

    def try_send(self, server: Server) -> bool:
        """Returns true if no further attempt is needed."""
        self._was_sent = False
        try:
            with server.open_response(*self._request, self._record_connection) as response:
                return self._add_response(json.load(response))
        except OSError as error:
            self._error = error
            self.is_outcome_unknown |= self._was_sent
            return False
        except ApiError as error:
            self._error = error
            self.is_outcome_unknown |= error.may_take_effect
            is_throttled = error.status == HTTPStatus.TOO_MANY_REQUESTS
            if error.status in (HTTPStatus.NOT_FOUND, HTTPStatus.CONFLICT):
                self.is_outcome_unknown = False
            return not (_is_server_failure(error) or (is_throttled and self.is_outcome_unknown))

    def _add_response(self, response: Json) -> bool:
        if self._response and "results" in response:
            pairs = zip(self._response["results"], response["results"])
            response["results"] = [new if _is_transient(old) else old for old, new in pairs]
        self._response = response
        errors = [result["error"] for result in filter(_is_transient, response.get("results", []))]
        self.is_outcome_unknown |= any(error.get("may_take_effect") for error in errors)
        return not any(
            self.is_outcome_unknown or error["status"] == HTTPStatus.SERVICE_UNAVAILABLE
            for error in errors
        )

    def get_response(self) -> Json:
        """A later attempt without effect says nothing about an earlier one."""
        if self._response is None:
            assert self._error is not None
            if isinstance(self._error, ApiError):
                self._error.may_take_effect = self.is_outcome_unknown
            raise self._error
        for result in filter(_is_transient, self._response.get("results", [])):
            result["error"]["may_take_effect"] = self.is_outcome_unknown
        return self._response


class Transport:
    """Opens one connection per request, so it is thread-safe. Ignores proxy settings.

    Uses one server until it fails, and then tries each of the others.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: Token | Sequence[Token],
        timeout_s: float,
        trusts: Sequence[Trust] = (Trust(),),
    ) -> None:
        urls = [url] if isinstance(url, str) else url
        tokens = [token] * len(urls) if isinstance(token, str | Path) else token
        if not urls or len(tokens) != len(urls):
            raise ValueError(f"{len(urls)} URLs, {len(tokens)} tokens: expected a token per URL")
        self._servers = [
            Server(*entry, timeout_s) for entry in zip(urls, tokens, itertools.cycle(trusts))
        ]
        self._server_index = 0
        self._timeout_s = timeout_s
        self._wait_permits = threading.Semaphore(MAX_CONCURRENT_WAITS)

    def _cycle_servers(self) -> Iterator[Server]:
        for index in itertools.count(self._server_index):
            self._server_index = index % len(self._servers)
            yield self._servers[index % len(self._servers)]

    def open_response(
        self, method: str, path: str, body: Json | None = None
    ) -> AbstractContextManager[HTTPResponse]:
        """Makes one attempt."""
        return self._servers[self._server_index].open_response(method, path, body)

    def _read_from_any_server(
        self, read: Callable[[Server], Result], is_stale: Callable[[Result], bool] = lambda _: False
    ) -> Result:
        """Returns a stale result only if no server has a current one."""
        stale_results = []
        for attempt_count, server in zip(range(1, len(self._servers) + 1), self._cycle_servers()):
            try:
                if not is_stale(result := read(server)):
                    return result
                stale_results.append((self._servers.index(server), result))
            except (ApiError, OSError) as error:
                has_alternative = attempt_count < len(self._servers) or stale_results
                if not (has_alternative and _is_server_failure(error)):
                    raise
        self._server_index, result = stale_results[0]
        return result

    def _read_json(self, method: str, path: str, body: Json | None = None) -> Json:
        def read_json(server: Server) -> Json:
            with server.open_response(method, path, body) as response:
                result: Json = json.load(response)
                return result

        return self._read_from_any_server(read_json, lambda result: bool(result.get("is_stale")))

    def read_current(self, path: str, timeout_s: float | None = None) -> Json:
        """Repeats a GET until its answer is not stale, or raises TimeoutError after `timeout_s`."""
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        deadline_s = time.monotonic() + timeout_s
        while (result := self._read_json("GET", path)).get("is_stale"):
            if time.monotonic() >= deadline_s:
                raise TimeoutError(
                    f"{path}: no machine has had a current answer for timeout_s = {timeout_s:.3g}"
                )
            time.sleep(RETRY_INTERVAL_S)
        return result

    def _send_change(self, change: Change) -> Json:
        """Repeats a change with an unknown outcome until `timeout_s` has passed."""
        deadline_s = time.monotonic() + self._timeout_s
        for attempt_count, server in enumerate(self._cycle_servers(), 1):
            if change.try_send(server):
                break
            if attempt_count >= len(self._servers):
                if not change.is_outcome_unknown or time.monotonic() >= deadline_s:
                    break
                time.sleep(RETRY_INTERVAL_S)
        return change.get_response()

    def _send_once(self, method: str, path: str, body: Json | None) -> Json:
        """Sends a request without a key to the first server that accepts a connection."""
        connected = threading.Event()
        for attempt_count, server in enumerate(self._cycle_servers(), 1):
            try:
                with server.open_response(method, path, body, None, connected.set) as response:
                    result: Json = json.load(response)
                    break
            except OSError:
                if connected.is_set() or attempt_count == len(self._servers):
                    raise
        return result

    def send_request(self, method: str, path: str, body: Json | None = None) -> Json:
        if method == "GET" or path.startswith(STATELESS_PATHS):
            return self._read_json(method, path, body)
        if path.startswith(REPEATABLE_PATHS):
            return self._send_change(Change(method, path, body))
        return self._send_once(method, path, body)

    def read_text(self, path: str) -> str:
        def read_body(server: Server) -> str:
            with server.open_response("GET", path) as response:
                return response.read().decode()

        return self._read_from_any_server(read_body)

    def stream_events(self, path: str, timeout_s: float | None) -> Generator[Json, None, None]:
        with closing(self._stream_lines(path, timeout_s)) as events:
            yield from (event for event in events if event is not None)

    def _stream_lines(
        self, path: str, timeout_s: float | None
    ) -> Generator[Json | None, None, None]:
        """Yields None for each heartbeat."""
        start_s = time.monotonic()
        with ExitStack() as stack:
            response = self._read_from_any_server(
                lambda server: stack.enter_context(server.open_response("GET", path))
            )
            # The server's heartbeat, an empty line, bounds the time between checks of timeout_s.
            for line in response:
                if timeout_s is not None and time.monotonic() - start_s > timeout_s:
                    raise TimeoutError(f"{path}: timeout_s = {timeout_s:.3g} has passed")
                event = None if line.isspace() else json.loads(line)
                if event is not None and "error" in event:
                    raise parse_error(event)
                yield event
        raise ConnectionError(f"{path}: the server closed the stream")

    def stream_events_if_free(
        self, path: str, timeout_s: float
    ) -> Generator[Json | None, None, None]:
        """As `stream_events`, but yields None for each heartbeat, and ends silently if no stream is
        free, or it fails or times out."""
        if not self._wait_permits.acquire(blocking=False):
            return
        try:
            with suppress(ApiError, OSError):
                yield from self._stream_lines(path, timeout_s)
        finally:
            self._wait_permits.release()
