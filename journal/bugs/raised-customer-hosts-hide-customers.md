# A higher `--customer-hosts` on one running machine hid customers

**Found by** an independent model tester. One machine restarted with a higher count, and its replica came to lead the registry. The other machines answered 404 for 12 of 12 customers that it confirmed.

**Cause.** The manual says to raise the count while all machines are down, and nothing enforced that. The leader issued users of hosts that the others lacked.

**Fix.** `up` refuses a higher count if other machines answer and none of them has it.

**Test.** `test_machines_adopt_customer_hosts_and_status_names_differences`. It and `test_first_contact.py` used to raise the count one machine at a time. The first now pauses the other launchers for that, and the second stops them.

**Cost and limit.** Such a start takes up to 0.5 s longer. Machines that run and do not answer in that time go unnoticed; `status` then lists the difference.
