# `double-grant` reported 31,585 lost admissions

**Found by** a full-size run of the source of 65a9e92 with seed 7503. It was valid, with a generator lag of 19 ms, and the virtual CPUs waited 32 s for their host.
It also had 232 `slow_restore` and 62 `leaked_lease`. Minimum-rate availability was 99.9997%, as with seed 7504, which had one `slow_restore` and nothing else.

The history was not kept. 22a9b20 once had 12 on contended CPUs. A run with a starved leader and hosts has the same signature; [overload.md](../overload.md) has its cause and fix.
