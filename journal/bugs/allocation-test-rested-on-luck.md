# A test of allocation passed only by luck

- **Found by:** CI. `SectionGarbageIT.aChangeOfThreeFields` measured 2,312 bytes against a bound of 2,000. At 45bfa442 it failed in one run of four.
- **Cause:** the test took the least of 100 sections. Nearly every section allocates 2,312 to 2,320 bytes on its thread. About one in 70 showed 1,624, which fits a release that another thread made because it had the engine's mutex. The bound held only if such a section occurred.
- **Fix:** the test takes the median, which makes the bounds on reads stricter. That for a change is now 2,600, which leaves 280 bytes for growth where the old one left 376. An independent, model-run reading accepted the replacement.
- **Checked:** with the lanes closed, a change allocates 2,368 bytes, or 1,696 at least. So neither the old bound nor the new one notices that. The bounds on reads do.
