# A service's local method deadlocks with an atomic body (open)

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** a body called a service's synchronized getter of a shared field, and later locked a show. Another thread had that lock, and called the service's method that only counts in its own field. Both hung, in 0.3.0 too. With a plain block for the body, both ended.
- **Cause:** the body keeps the monitor's shared lock. Meanwhile `NamedMonitors.enter` has every statement of that node take the lock, even one that uses nothing shared.
- **Not fixed yet.**
- **Test:** the slow case of this name.
