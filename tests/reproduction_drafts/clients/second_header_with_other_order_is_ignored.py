"""Rows after a second header with another column order are read in the first order (IN7, IN10).

Concatenated exports have such a header. It is skipped as a record with an unusable value.
"""

from user_file_cases import run_cases

# Trigger file, control file, population keys, expected users.
CASES = [
    (
        'name,lat,lon,min_rate_kbps\nA,41.1,-8.2,500\nname,lon,lat,min_rate_kbps\nB,-8.3,42.1,500\n',
        'name,lat,lon,min_rate_kbps\nA,41.1,-8.2,500\nname,lat,lon,min_rate_kbps\nB,42.1,-8.3,500\n',
        '',
        [('A', 41.1, -8.2, 500000), ('B', 42.1, -8.3, 500000)],
    ),
]

run_cases(CASES)
