# A customer test sometimes swapped its regions

- **Found by** two runs under load: `test_batches_survive_crashes_and_more_hosts` timed out after the launcher's crash.
- **Cause.** The test ordered the two regions by their current centres. A split can take all generated users from the eastern one, whose centre then becomes the first gateway, west of the other.
  The stored cluster served exactly the expected 800 and 300 customers.
- **Fix.** The test expects the same counts in the fixed order of the initial regions. A model reviewer who did not write the change has since read it, and found the test as strict.
