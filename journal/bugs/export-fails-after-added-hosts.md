# `export` failed after customer hosts were added

- **Found by** an independent model tester. After `down` and `up --customer-hosts 3`, or an upgrade that adds customer hosts, `export` of `admissions`, `grants` and `users` exited with 2 until the older segments expired.
- **Cause.** The test for missing record files compared every window with the latest network.
- **Fix.** A window with another number of terminal hosts is compared with its own network. A missing file is still an error.
- **Test.** `test_export_after_added_hosts.py`.
