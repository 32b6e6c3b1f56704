# A bean that is renamed in the upgrade from 0.3.0 can lose items (open)

- **Found** by an independent, model-run test of the operator's tools, on real processes.
- **Showed:** one rolling deploy upgraded OneHeap, and renamed a session-scoped bean's class with its line. A visitor added four items on the two releases, and the cart had two. It had all four if any session had a cart as the new release started.
- **Cause:** the first newer node [looks at up to 1,000 sessions](renamed-cart-is-empty.md). If none has the bean, it saves today's name. A node of 0.3.0 knows only the first name, and makes a second bean, which the newer release passes over.
- **Not fixed yet.**
- **Test:** the slow case of this name.
