"""The exported tables, and their units."""

import io
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, fields

import numpy as np
import pandas as pd

EPOCH_MS = 100
UNITS_PER_BEAM = 10_000
RESTORE_EPOCHS = 20
ANSWER_EPOCHS = 50
CHUNK_BYTES = 16 << 20

COLUMN_TYPES = {
    **dict.fromkeys(["user", "access_node", "beam", "first_unit", "unit_count"], "int32"),
    **dict.fromkeys(["epoch", "start_epoch", "end_epoch", "version"], "int32"),
    **dict.fromkeys(["time_ms", "start_ms", "end_ms", "sent_ms", "received_ms"], "float64"),
    **dict.fromkeys(["term", "sequence", "rate_bps", "min_rate_bps", "unit_rate_bps"], "int64"),
    **dict.fromkeys(["event", "origin", "result", "population"], "category"),
    **dict.fromkeys(["name", "reason", "change_refusal", "end_reason", "peers"], "str"),
    "adopted": "int8",
}


@dataclass
class History:
    """Each field is the table of that name."""

    users: pd.DataFrame
    access_nodes: pd.DataFrame
    admissions: pd.DataFrame
    links: pd.DataFrame
    grants: pd.DataFrame
    plans: pd.DataFrame
    faults: pd.DataFrame
    demand: pd.DataFrame
    tiles: pd.DataFrame
    floors: pd.DataFrame
    interference: pd.DataFrame
    external: pd.DataFrame
    backhaul: pd.DataFrame = field(default_factory=pd.DataFrame)
    gateway_leases: pd.DataFrame = field(default_factory=pd.DataFrame)

    def select_partition(self, column, index, count):
        """Keeps the rows whose `column` is `index` modulo `count`, and the tables without it."""
        tables = (getattr(self, each.name) for each in fields(self))
        return History(
            *(rows[rows[column] % count == index] if column in rows else rows for rows in tables)
        )


def export_table(program, directories, table, *options, job_count=1):
    command = [program, "export", *directories, table, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        has_output = process.stdout.peek(1)
        rows = parse_chunks(process.stdout, job_count) if has_output else None
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return rows


def parse_table(stream):
    return pd.read_csv(stream, dtype=COLUMN_TYPES, keep_default_na=False, na_values=[""])


def parse_chunks(stream, job_count, chunk_bytes=CHUNK_BYTES):
    """As `parse_table`, on `job_count` threads. The parser releases the interpreter lock."""
    header = stream.readline()
    futures = []
    with ThreadPoolExecutor(job_count) as executor:
        while (lines := stream.read(chunk_bytes) + stream.readline()) or not futures:
            futures.append(executor.submit(parse_table, io.BytesIO(header + lines)))
            if len(futures) > job_count:
                futures[-job_count - 1].result()  # Bounds the text in memory.
    chunks = [future.result() for future in futures]
    # Concatenation keeps a categorical column only if all chunks have the same categories.
    for column in chunks[0].select_dtypes("category"):
        categories = sorted({name for chunk in chunks for name in chunk[column].cat.categories})
        for chunk in chunks:
            chunk[column] = chunk[column].cat.set_categories(categories)
    return pd.concat(chunks, ignore_index=True)


def export_history(program, directories, job_count=1):
    names = (each.name for each in fields(History))
    return History(
        *(export_table(program, directories, name, job_count=job_count) for name in names)
    )


def iterate_rows(table, *columns):
    """Yields tuples of `columns`, at a fraction of the cost of `DataFrame.itertuples`."""
    return zip(*(table[column].tolist() for column in columns))


def get_epoch(time_ms):
    """Returns the epoch that contains `time_ms`, and 0 for the start-up."""
    return max(0, int(time_ms // EPOCH_MS))


def get_next_epoch(time_ms):
    """Returns the first epoch that starts at or after `time_ms`, or None for an empty value."""
    return None if np.isnan(time_ms) else max(0, -int(-time_ms // EPOCH_MS))


def find_runs(mask):
    """Returns the half-open intervals in which `mask` is true."""
    return np.flatnonzero(np.diff(mask, prepend=False, append=False)).reshape(-1, 2).tolist()


def find_long_runs(mask, max_epochs):
    return [(start, end) for start, end in find_runs(mask) if end - start > max_epochs]


def sum_windows(values, length):
    """Returns, along the last axis, the sum of the `length` elements that end at each index."""
    sums = np.cumsum(values, axis=-1)
    sums[..., length:] -= sums[..., :-length].copy()
    return sums
