# A new leader does not charge the rain over silent users

- **Status:** open.
- **Found** by reading the code, then shown in virtual time: 50 minimums of 5 Mbit/s get 6 dB of rain and leave coverage. Their area then admits 5 more, and 16 after a restart of the region.
- **Cause.** A ledger row keeps only the lasting part of the reported loss.
- **Unfinished attempt.** Committing the rain in the row's `satellite_loss_db` whenever its charged part changes by 0.5 dB, and charging it until the user reports, lowered the 16 to 9. The rest was not traced.
- **Test.** `known_issues/test_rain_over_silent_users.py`, on real processes: the area admits none before a leader crash and 20 after it. It passes without the crash.
