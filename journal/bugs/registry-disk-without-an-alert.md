# A registry replica's failing disk raised no alert

**Found by** an independent model tester, with a real Prometheus and `fault full_disk registry:3`.

**Cause and fix.** `SkyleaseControllerDiskFailing` tested only the controllers' metric, and now tests the registry's too. **Test:** `monitoring/alerts_test.yml`.
