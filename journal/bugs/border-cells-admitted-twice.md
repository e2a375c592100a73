# Two regions each admitted the whole capacity of the same cells

- **Found by** an independent model tester. Two cells without a satellite held 80 protected single-link minimums, and two regions admitted 142 to 144. One cell's failure then suspended 53 to 60. A split between full cells' users had the same result.
- **Cause.** A cell was divided by the scenario's subscribers, which gave all of it to every region if there were none. A split divided it again without regard to admitted users.
- **Invariant.** A request that depends on a cell is evaluated with every region's users of that cell.
- **Fix.** Border loads have two rows for each cell that reaches another region, so the lock, the versions and the commits of tiles' loads apply to them. The division remains only for the load that a cell takes off satellites. Its shares now sum to 1, and a split recomputes that load at once.
- **Rejected.** Dividing that part by published demand too: an admission would push the other region's users onto satellites before their load is published again.
- **Cost.** New fields in `BorderLoads` and in committed batches, which older programs skip.
- **Test.** `BorderCellTest`.
