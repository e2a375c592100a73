"""Two coordinate spellings give another position, without a message (IN4, IN7).

`41 -8,61` is split at the decimal comma and gives 41.13 N, 61 E. In `41d 9m 30 s`, `s` is read as south.
Both are in coordinates.cpp.
"""

from user_file_cases import run_cases

# Trigger file, control file, population keys, expected users.
CASES = [
    (
        'name;position\nA;41 -8,61\nB;41,15 -8,61\n',
        'name;position\nA;41,0 -8,61\nB;41,15 -8,61\n',
        '',
        [('A', 41.0, -8.61, 0), ('B', 41.15, -8.61, 0)],
    ),
    (
        'name;lat;lon\nA;41d 9m 30 s;8\n',
        'name;lat;lon\nA;41d 9m 30s;8\n',
        '',
        [('A', 41.16, 8.0, 0)],
    ),
]

run_cases(CASES)
