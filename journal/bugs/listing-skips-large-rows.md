# A listing silently omitted customers with large rows

**Found by** an independent model tester. With 400 ships of five long bookings each, `GET /v1/terminals` listed 368, with status 200 and no further page.

**Cause.** A page queries consecutive ranges at once, and assumed that each answer covers its whole range. The later limit on an answer's bytes ends it earlier.

**Fix.** An answer whose range starts after the end of the previous answer is discarded, and asked for again. Such a page takes more round trips.

**Test.** `test_large_rows.py`.
