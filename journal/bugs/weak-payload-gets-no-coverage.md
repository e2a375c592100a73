# A weak payload got `no_coverage` beside a strong one

**Found by** an independent model tester, with payloads of 10 and 30 dB.

**Cause.** The forecast's SNR bins spanned 24 dB below the strongest payload, and it dropped weaker links.

**Fix.** They span 42 dB, which covers the valid range of `zenith_snr_db`. Links are dropped only below a planned SNR of -5 dB, as in a network with one payload. Bins of 1 dB would have kept the size, but round every link down further.

**Test.** `test_weak_payload_covers_beside_a_strong_one`.

**Cost.** 720 bytes per loaded tile, in each forecast.
