# An older node emptied a copied cart, or stripped its new fields (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** One page view on a node that lacked the class of one part emptied the basket. A change there lost the
fields that only the new release had.

**Cause.** Any missing class made the attribute read as null, and Spring stored a new bean over it. Unknown fields were
dropped, and renames were ignored.

**Fix.** Only an attribute whose own class is missing reads as null. Otherwise the read throws. `UnknownFields` carries
the fields that a class lacks. Copies are stored under their first names, and read under either.

**Test.** `SessionsIT.anAttributeWhoseClassIsGone…`, which used to assert the overwrite;
`FaithfulCopiesTest.aFieldThatOnly…` and `aRenamedClassAndField…`.

**Also.** Spring's own attributes still read as null. Every request reads the login, so a throw would keep that user
from logging in or out.
