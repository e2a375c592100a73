"""Compares the users that a population file yields with (name, lat_deg, lon_deg, min_rate_bps)."""

from reproduction import SetupError, run_reproduction


def run_cases(cases):
    """A rejected file or a skipped row passes. A user that is not in `expected` is the bug."""

    def detect_bug(workspace, is_control):
        has_bug = False
        for trigger_text, control_text, population_keys, expected in cases:
            users = workspace.load_users(control_text if is_control else trigger_text, population_keys)
            if is_control and not users:
                raise SetupError("the control file was rejected")
            observed = [(user["name"], round(float(user["lat_deg"]), 2),
                         round(float(user["lon_deg"]), 2), int(user["min_rate_bps"]))
                        for user in users or []]
            unexpected = [user for user in observed if user not in expected]
            print(f"unexpected users: {unexpected}; expected a subset of {expected}")
            has_bug |= bool(unexpected)
        return has_bug

    run_reproduction(detect_bug)
