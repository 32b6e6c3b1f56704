# The simulator's last bookings waited for news of the tips

- **Found by:** a model-run reading of the checks' history.
- **Cause:** a booking had rightly been refused just after a write under the wrong lock, so the audit waited 200 ms. That also hid any needless refusal in that time.
- **Fix:** the wait is gone. A traveller may be refused once, and only if its node still took a copy from before the last tip for the latest. It then books again, and must succeed.
- **Test:** `RandomRunTest`, and seed 3883800000245 on two stripes, pass with the stricter rule. The product did not change.
