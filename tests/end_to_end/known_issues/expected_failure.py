"""The marker and the assertions of the tests that show open bugs."""

import time

import pytest


class PromiseViolation(AssertionError):
    """The only exception that `mark_known_issue` accepts as the expected failure."""


def mark_known_issue(reason, *, strict=False):
    """Returns the test's marker. With `strict`, a pass is reported as a failure."""
    return pytest.mark.xfail(reason=reason, raises=PromiseViolation, strict=strict)


def assert_promise(condition, observed):
    if not condition:
        raise PromiseViolation(observed)


def require_precondition(condition, reason):
    """Skips the test if timing prevented the state that triggers the bug."""
    if not condition:
        pytest.skip(reason)


def poll_condition(condition, timeout_s):
    """Returns the first true result of `condition()`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result
