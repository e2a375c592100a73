# The Python client hid stale answers

**Found by** an independent model tester. With its first machine cut off, `find_terminal` returned a name's previous owner, and `release_admission` then failed over and released the wrong customer. `list_terminals` was empty, and `wait_for_answers` returned early.
After a host's pause, `request_admission` returned the state from before the request. `wait_until` raised after 10 of its 60 s when its machine froze.

**Cause.** The client ignored `is_stale`, and treated a stream's socket timeout as its own.

**Missing rule.** An answer is current, or says that it is not. A result that cannot carry the mark must be current.

**Fix.** Every read tries the other machines after a stale answer. Lookups and listings repeat until one is current, or raise `TimeoutError`. A wait polls while its stream is stale or silent.
`request_admission` accepts a stale state only if that has the requested terms, or `commit_timeout`.

**Cost.** Without the registry, `list_terminals` needs `allow_stale=True`, and each `get_state` asks all machines, so a frozen one costs it `timeout_s`.

**Tests.** The last five of `test_client_failover.py`. `test_client_waits.py` now replaces `read_current` instead of a private method, with the same assertions.
