"""A weaker synonym is chosen over the intended column (IN4, IN7, IN10).

`city` outranks `customer`, so every customer is named after its town, without a message. An exact `x` or `y`
outranks `Latitude (°N)` and `position`: `find_column` in record.cpp, `read_table_records` in site_file.cpp.
"""

from user_file_cases import run_cases

# Trigger file, control file, population keys, expected users.
CASES = [
    (
        'customer,city,lat,lon,min_rate_kbps\nAcme,Porto,41.1,-8.2,500\n',
        'customer,lat,lon,min_rate_kbps\nAcme,41.1,-8.2,500\n',
        '',
        [('Acme', 41.1, -8.2, 500000)],
    ),
    (
        'name,x,y,Latitude (°N),Longitude (°E)\nA,3,4,41.1,-8.2\n',
        'name,Latitude (°N),Longitude (°E)\nA,41.1,-8.2\n',
        '',
        [('A', 41.1, -8.2, 0)],
    ),
]

run_cases(CASES)
