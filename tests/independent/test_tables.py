"""Parsing in chunks."""

import io

import pandas as pd
import pytest

from .tables import parse_chunks, parse_table


@pytest.mark.parametrize("rows", [b"", b"1,request,\n22,refused,no_capacity\n3,admitted,\n" * 5])
def test_chunks_give_the_same_table(rows):
    text = b"user,event,reason\n" + rows
    table = parse_chunks(io.BytesIO(text), job_count=3, chunk_bytes=7)
    pd.testing.assert_frame_equal(table, parse_table(io.BytesIO(text)), check_index_type=False)
