"""A list of users is read as places, so all names are lost and users are duplicated (IN5, IN10).

Case 1: `count` is the number of rows, and one row is skipped; population_file.cpp compares with
`features.size()` instead of `count_matches`. Case 2: every `min_rate_kbps` is empty, which means the
population's value; `has_field` tests values and not columns, so `weight` becomes a place's weight.
"""

from user_file_cases import run_cases

# Trigger file, control file, population keys, expected users.
CASES = [
    (
        'name,lat,lon\nA,41.1,-8.2\nB,n/a,-8.2\nC,43.1,-8.2\n',
        'name,lat,lon\nA,41.1,-8.2\nB,42.1,-8.2\nC,43.1,-8.2\n',
        'count = 3\nspread_km = 0',
        [('A', 41.1, -8.2, 0), ('B', 42.1, -8.2, 0), ('C', 43.1, -8.2, 0)],
    ),
    (
        'name,lat,lon,min_rate_kbps,weight\nA,41.1,-8.2,,2\nB,42.1,-8.2,,8\n',
        'name,lat,lon,min_rate_kbps,weight\nA,41.1,-8.2,100,2\nB,42.1,-8.2,,8\n',
        'count = 2\nmin_rate_kbps = 100',
        [('A', 41.1, -8.2, 100000), ('B', 42.1, -8.2, 100000)],
    ),
]

run_cases(CASES)
