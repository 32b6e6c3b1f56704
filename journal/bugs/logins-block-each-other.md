# Logins that read each other's sessions time out (open)

- **Found** by an independent, model-run test of the clients, and seen in 45bfa442 too.
- **Showed:** each login's success handler read the other visitors' kept `HttpSession` objects. Concurrent logins took over 12 s, or got a 500.
- **Cause:** not examined. Each login holds its own session until its dispatch ends.
- **Fix** and **test:** none yet.
