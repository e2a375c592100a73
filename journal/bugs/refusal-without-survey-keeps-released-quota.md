# A tile refused requests while released quota was not reclaimed

- **Found by** `CapacityForecast.AdmitsAsFastAfterAMassReleaseAsTheFirstTime`, after the tight instants had changed: a second wave got 132 of 762 admissions.
- **Cause.** Only a refusal after a survey starts an urgent rebuild, but a tile also refused from the limit of a survey that had admitted.
- **Invariant and fix.** A tile repeats only a refusal that a survey has found.
- **Cost.** One more survey when a tile becomes full.
