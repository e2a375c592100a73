"""A JSON string "64,125" beside "41,15" becomes 64,125 kbit/s, 1,000 times too much (IN4, IN7).

JSON records never get the decimal mark of their coordinates. The control is the same data as a table.
"""

from user_file_cases import run_cases

# Trigger file, control file, population keys, expected users.
CASES = [
    (
        '[{"name":"A","lat":"41,15","lon":"-8,61","min_rate_kbps":"64,125"}]',
        'name;lat;lon;min_rate_kbps\nA;41,15;-8,61;64,125\n',
        '',
        [('A', 41.15, -8.61, 64125)],
    ),
]

run_cases(CASES)
