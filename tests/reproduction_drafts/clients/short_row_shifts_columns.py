"""A row that lacks a field is read with shifted columns, without a message (IN5, IN10).

`find_skip_reason` in delimited_file.cpp tests only for excess fields.
"""

from user_file_cases import run_cases

# Trigger file, control file, population keys, expected users.
CASES = [
    (
        'name,lat,lon,min_rate_kbps,max_rate_kbps,priority\nA,41.1,-8.2,500,2000,1\nD,43.1,128,2000,0\n',
        'name,lat,lon,min_rate_kbps,max_rate_kbps,priority\nA,41.1,-8.2,500,2000,1\nD,43.1,-8.3,128,2000,0\n',
        '',
        [('A', 41.1, -8.2, 500000), ('D', 43.1, -8.3, 128000)],
    ),
]

run_cases(CASES)
