"""The record of all calls, and the result of each comparison with a promise."""

import collections
import json
import random
import threading
import time
import uuid
from typing import NamedTuple

import skylease
from skylease.tls import Trust
from skylease.transport import Server

CALL_TIMEOUT_S = 12
RETRY_TIMEOUT_S = 120
MAX_PRINTED_EXAMPLES = 4


class Response(NamedTuple):
    status: int  # 0 for a failed connection.
    body: dict


class Record:
    def __init__(self, path, token):
        self.token = token
        self.urls = {}
        self.get_time_s = time.monotonic
        self.status_counts = collections.Counter()
        self.check_counts = collections.Counter()
        self.violation_counts = collections.Counter()
        self._file = path.open("w")
        self._lock = threading.Lock()

    def write_line(self, **values):
        with self._lock:
            self._file.write(json.dumps({"end_s": round(self.get_time_s(), 3), **values}) + "\n")

    def print_event(self, text):
        self.write_line(event=text)
        print(f"{self.get_time_s():7.1f} s  {text}", flush=True)

    def check_promise(self, promise, is_kept, observed):
        with self._lock:
            self.check_counts[promise] += 1
            self.violation_counts[promise] += not is_kept
        if not is_kept:
            self.write_line(violation=promise, observed=str(observed))
            if self.violation_counts[promise] <= MAX_PRINTED_EXAMPLES:
                self.print_event(f"VIOLATION of {promise}: {str(observed)[:700]}")
        return is_kept

    def send_call(self, method, path, body=None, *, machine=None, key=None, token=None):
        """Makes one attempt, by default on a random machine."""
        machine = machine or random.choice(list(self.urls))
        server = Server(self.urls[machine], token or self.token, Trust(), CALL_TIMEOUT_S)
        start_s = self.get_time_s()
        try:
            with server.open_response(method, path, body, key) as stream:
                response = Response(stream.status, json.load(stream))
        except skylease.ApiError as error:
            response = Response(error.status, {
                "message": error.message, "may_take_effect": error.may_take_effect,
                "refusal": error.refusal})
        except OSError as error:
            response = Response(0, {"message": repr(error)})
        self.write_line(start_s=round(start_s, 3), machine=machine, method=method, path=path,
                        body=body, key=key, status=response.status, response=response.body)
        with self._lock:
            self.status_counts[response.status] += 1
        self.check_promise("no internal error", response.status != 500, (method, path, response))
        return response

    def repeat_call(self, method, path, body=None, **options):
        """Returns the first response that is neither stale nor a transient error."""
        deadline_s = time.monotonic() + RETRY_TIMEOUT_S
        while True:
            response = self.send_call(method, path, body, **options)
            if response.status not in (0, 429, 503) and not response.body.get("is_stale"):
                return response
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"{method} {path}: {response} after {RETRY_TIMEOUT_S} s")
            time.sleep(0.2)

    def send_change(self, method, path, body=None):
        """Repeats the change under one key until it has an outcome, and sometimes once more."""
        key = uuid.uuid4().hex
        response = self.repeat_call(method, path, body, key=key)
        if random.random() < 0.2:
            repeated = self.repeat_call(method, path, body, key=key)
            first, second = ([each.status, each.body.get("user"), each.body.get("id")]
                             for each in (response, repeated))
            self.check_promise("one key has one outcome", first == second,
                               (method, path, response, repeated))
        return response

    def print_summary(self):
        print(f"{self.status_counts.total()} calls by status: {dict(self.status_counts)}")
        for promise, count in sorted(self.check_counts.items()):
            print(f"{self.violation_counts[promise]:6} violations in {count:7} checks: {promise}")
        self._file.flush()
