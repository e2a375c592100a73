# The cluster as a system service

| Symptom | Cause | Fix |
|---|---|---|
| SIGHUP killed the launcher, and so every node. So did a closed log with `--foreground --no-http` | Only the forked daemon and cpp-httplib ignored SIGPIPE, and nothing ignored SIGHUP | `run` and `up` ignore both once their options are parsed, and nodes inherit that. Log lines use `print_line`, because `fmt::print` throws if a write fails |
| The service's user could not start what root had restored | The files have mode 0600. systemd changes owners only if the top directory has the wrong one | Root creates the files as the owner of the directory, or of the backup. A `chown` afterwards would leave root's files after a crash |
| The unit failed every 2 s after an edit of its scenario | `up SCENARIO` refuses an edited file | `--keep-scenario` warns and resumes. Stopping the retries instead would turn the next reboot into an outage |
| The shipped Prometheus file could not scrape the unit | A random port, and a new token at each start | Port 8470, and a token in `/etc/skylease` that the unit writes once |

**Tests.** `test_service_unit.py`. It runs the unit's commands itself, without systemd.
