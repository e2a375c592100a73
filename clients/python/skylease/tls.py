"""Which certificates a client accepts."""

import ssl
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path


@lru_cache(maxsize=64)
def _make_context(certificates: str | None, is_pinned: bool) -> ssl.SSLContext:
    """Loading the system's authorities takes tens of milliseconds, so connections share this."""
    context = ssl.create_default_context(cadata=certificates)
    if is_pinned:
        context.check_hostname = False
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    return context


@dataclass(frozen=True)
class Trust:
    """The authorities in the PEM file `path`, or without it the system's.

    With `is_pinned`, only the first certificate of the file is accepted, under any host name. The
    file is read for each connection, and so follows renewals.
    """

    path: Path | None = None
    is_pinned: bool = False

    def get_context(self) -> ssl.SSLContext:
        if self.path is None:
            return _make_context(None, False)
        text = self.path.read_bytes().decode("ascii", errors="ignore")
        if self.is_pinned:
            text = text.partition(ssl.PEM_FOOTER)[0] + ssl.PEM_FOOTER
        return _make_context(text, self.is_pinned)
