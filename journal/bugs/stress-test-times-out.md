# jcstress timed out on a busy machine (moved in CI)

- **Found** by CI, three times, at loads from 70 to over 100 on 32 cores. No run had a forbidden outcome.
- **Likely cause:** `WriteByTheMaker` stops the other thread for each sample, which takes that thread's next turn on a core. jcstress ends an iteration only after thousands of samples, and allows 30 s. The last such run had made 376,000 samples, so it did not hang.
- **Change:** CI runs the test after the system tests, not beside them. Its options and limits are the same.
