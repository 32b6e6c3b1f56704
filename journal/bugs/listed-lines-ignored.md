# Listed renames and fields were ignored in files as people save them (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** with a byte order mark, a comment after the value, or `Outer.Inner` for `Outer$Inner`, a renamed enum constant missed its key in a `ConcurrentHashMap`, and a field listed as `shared` stayed local. Nothing threw.
- **Cause:** both files went straight to `Properties.load`, which keeps the mark in the first name and the comment in the value, and lets a second line win.
- **Fix:** one reader decodes them as the cluster's file is decoded. The list of fields takes either form of a nested class. An enum's line is refused unless it has the exact form, and so are two first names. A field's line with a comment was already refused wherever it would leave a stored field unread.
- **Wrong guess:** dropping comments and quotes. A second model showed that the release had stored a field under the name `sum  # since 2.0`, which then read as its older value (`obeyed-line-hides-saved-data`). It also found more spellings of an enum's line (`mistyped-enum-line-misses`).
- **Not changed:** a constant that is renamed with no line, or with a misspelt first name, is a new constant, as an unlisted field is a new field.
- **Test:** `RenamesTest`, and a line of the system tests' list of fields, which `EverydayTypesIT` needs. **Cost:** none.
