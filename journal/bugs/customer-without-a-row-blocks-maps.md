# A customer without a row blocks its host's maps

**Fixed.** After a `restore` of the registry, other customers of one host stayed without links. 4 of 130 fresh seeds of `RestoredRegistryReusesNoIdentifierAndConverges` failed, and its seed 10.

Two customers had been created in the discarded history, while the host's first instance was cut off. Regions go on serving such users. When that instance took the host back, their identifiers were beyond its table,
so it rejected as malformed every map that named them. A map cannot be skipped, so it lost those access nodes for good.

A host now drops such rows from a map, and still rejects users of another host. My first guess, a failback just before the test's last check, was wrong: it had happened 24 s earlier.
