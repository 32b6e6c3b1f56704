# Renaming a session-scoped bean's class emptied every cart (fixed)

- **Found** by an independent, model-run test that followed the manual as a user.
- **Showed:** a release renamed `Cart` to `Basket`, and listed that. Its nodes answered 200 with an empty cart.
- **Cause:** Spring names the bean after its class, and the session's attribute after the bean. The renames covered only the class.
- **Fix:** the first node with a bean that is named after its class saves that name in a root, under the class's first name. Later releases store the bean there, and the program sees today's name.
- **Test:** `DeployIT.aRenamedSessionBeanKeepsItsContentsOnBothReleases`.
- **Cost:** one root for each such bean, read at the start. Sessions of an application with a renamed bean go through one more map.

| Option | Why not, by reasoning |
|---|---|
| Always use the first class's name | An application that renamed the class on 0.3.0 has its carts under the new name, and its nodes of 0.3.0 would miss new ones |
| Store the bean under both names | Listeners would hear of it twice for good, and a bean that an old node removed would come back |
| Refuse to start | It would refuse the guide's own example |

Release 0.3.0 saved no name. So the first newer node looks at up to 1,000 sessions, and saves the first name only if they have that one alone. A session that has the bean under the other name is still read.
Without Spring Boot, only the beans of a root context and of its children are covered.
