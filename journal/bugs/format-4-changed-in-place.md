# Servers stop on directories that the unreleased d425915b wrote (not mended)

- **Found** by a model acting as a tester of the servers' fixes.
- **Shows:** a server stops at its start with `MalformedException`, and changes nothing. The same upgrade from 61f5d626 passes.
- **Cause:** c12c9fb2 put two fields ahead of the eras in a snapshot's first chunk, and kept the format's number.
- **Why it stays:** format 4 has not been released, and no code is kept for builds that were not. The changelog says so.
