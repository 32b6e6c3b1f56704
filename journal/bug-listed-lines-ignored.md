# Listed renames and fields were ignored in files as people save them (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** with a byte order mark, a comment after the value, or `Outer.Inner` for `Outer$Inner`, a renamed enum constant missed its key in a `ConcurrentHashMap`, and a field listed as `shared` stayed local. Nothing threw.
- **Cause:** both files went straight to `Properties.load`, which keeps the mark in the first name and the comment in the value, and lets a second line win.
- **Fix:** one reader decodes them as the cluster's file is decoded, and drops comments and quotes. The list of fields takes either form of a nested class. An enum's line with a dot is refused, as a field's already was, and so are two first names.
- **Not changed:** a constant that is renamed with no line is a new constant, as an unlisted field is a new field.
- **Test:** `RenamesTest`, and a line of the system tests' list of fields, which `EverydayTypesIT` needs. **Cost:** none.
