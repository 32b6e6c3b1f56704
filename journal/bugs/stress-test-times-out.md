# jcstress timed out on a busy machine (fixed)

- **Found** by CI, three times, at loads from 70 to over 100 on 32 cores. No run had a forbidden outcome.
- **Likely cause:** `WriteByTheMaker` stops the other thread for each sample, which takes that thread's next turn on a core. jcstress ends an iteration only after thousands of samples, and allows 30 s. The last such run had made 376,000 samples, so it did not hang.
- **Change:** CI runs the test after the system tests, not beside them. Its options and limits are the same.
- **It came back** when other work shared its cores. Four busy loops on its two cores then reproduced it, in one of two forks.
- **Second change:** that race alone takes 512 samples at a time, not 10,240, and has twenty iterations, not one. The limit of 30 s and the other races are the same. With the smaller step, both forks passed beside the same loops.
- **It still finds the fault.** With no thread stopped, two forks had 792 and 934 forbidden outcomes before, and 1,836 and 3,736 in five of the new iterations.
- **Cost:** on busy cores the right code gets fewer samples: about 30,000 in five iterations, against 350,000. Those took 14 s a fork, against 46 s.
